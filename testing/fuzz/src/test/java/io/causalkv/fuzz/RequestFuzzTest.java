package io.causalkv.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.causalkv.core.wire.RequestCodec;

class RequestFuzzTest {
    @FuzzTest
    void refusesOrRoundTripsAnyInput(byte[] input) {
        CodecProperties.checkCodec(input, RequestCodec::readRequest, RequestCodec::writeRequest);
    }
}
