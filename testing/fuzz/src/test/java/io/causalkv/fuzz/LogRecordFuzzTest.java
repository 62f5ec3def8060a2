package io.causalkv.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.causalkv.protocol.message.LogRecordCodec;

class LogRecordFuzzTest {
    @FuzzTest
    void refusesOrRoundTripsAnyInput(byte[] input) {
        CodecProperties.checkCodec(input, LogRecordCodec::readRecord, LogRecordCodec::writeRecord);
    }
}
