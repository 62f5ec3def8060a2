package io.causalkv.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.causalkv.core.wire.ReplyCodec;

class ReplyFuzzTest {
    @FuzzTest
    void refusesOrRoundTripsAnyInput(byte[] input) {
        CodecProperties.checkCodec(input, ReplyCodec::readReply, ReplyCodec::writeReply);
    }
}
