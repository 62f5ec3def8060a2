package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class WireVersionTest {
    private static final int HEADER_BYTES = 9;
    /** Cluster id 7, epoch 3, and five empty lists. */
    private static final String BASE_FIELDS_HEX = "00000007" + "00000003" + "0000000000";

    private static final ClusterMap MAP = new ClusterMap(7, 3, List.of(), List.of(), List.of(), List.of(), List.of())
            .withProperties(ClusterProperties.DEFAULT.withFeatureLevel(5));

    @Test
    void refusesVersion1() {
        ByteBuf frame = Unpooled.buffer();
        RequestCodec.writeRequest(frame, new Request.Hello(0, 1, 7, "site", "", ""));

        assertThatThrownBy(() -> Fields.decodeFully(frame, RequestCodec::readRequest))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_VERSION)
                .hasMessageContaining("upgrade the client library");
    }

    @Test
    void encodesMapSections() {
        var reply = new Reply.CurrentMap(1, MAP);

        assertThat(ByteBufUtil.hexDump(encodeFields(reply, WireVersion.V2)))
                .isEqualTo("02" + BASE_FIELDS_HEX + "010105" + "00");
    }

    @Test
    void raisesTheLevelOfAnOlderMapTo4() {
        for (String hex : List.of("01" + BASE_FIELDS_HEX, "02" + BASE_FIELDS_HEX + "010103" + "00")) {
            ClusterMap map = ClusterMapCodec.fromBytes(ByteBufUtil.decodeHexDump(hex));

            assertThat(map.getProperties().featureLevel()).isEqualTo(4);
        }
    }

    @Test
    void skipsUnknownMapSections() {
        ClusterMap map = ClusterMapCodec.fromBytes(
                ByteBufUtil.decodeHexDump("02" + BASE_FIELDS_HEX + "7f02abcd" + "010105" + "00"));

        assertThat(map.getProperties()).isEqualTo(MAP.getProperties());
    }

    @Test
    void skipsUnknownHelloFields() {
        var hello = new Request.Hello(0, WireVersion.V2.getNumber(), 7, "site", "", "", 4, true);
        ByteBuf frame = Unpooled.buffer();
        RequestCodec.writeRequest(frame, hello);

        Request decoded = Fields.decodeFully(frame.writeShort(3), RequestCodec::readRequest);

        assertThat(decoded).isEqualTo(hello);
    }

    private static ByteBuf encodeFields(Reply reply, WireVersion wireVersion) {
        ByteBuf output = Unpooled.buffer();
        ReplyCodec.writeReply(output, reply, wireVersion);
        return output.skipBytes(HEADER_BYTES);
    }
}
