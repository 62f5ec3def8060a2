package io.causalkv.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.causalkv.protocol.message.PeerMessageCodec;
import io.causalkv.server.peer.PeerHello;

class PeerMessageFuzzTest {
    @FuzzTest
    void refusesOrRoundTripsAnyInput(byte[] input) {
        CodecProperties.checkCodec(input, PeerHello::readHello, PeerHello::writeHello);
        CodecProperties.checkCodec(input, PeerMessageCodec::readMessage, PeerMessageCodec::writeMessage);
    }
}
