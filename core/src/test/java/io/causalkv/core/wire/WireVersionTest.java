package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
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
        var hello = new Request.Hello(0, WireVersion.V3.getNumber(), 7, "site", "", "", 4, true);
        ByteBuf frame = Unpooled.buffer();
        RequestCodec.writeRequest(frame, hello);

        Request decoded = Fields.decodeFully(frame.writeShort(3), RequestCodec::readRequest);

        assertThat(decoded).isEqualTo(hello);
    }

    @Test
    void offersVersion3AfterAHelloOfVersion2() {
        String version2Hex = encodeToHex(new Request.Hello(0, 2, 7, "site", "", ""));

        assertThat(encodeToHex(new Request.Hello(0, 3, 7, "site", "", ""))).isEqualTo(version2Hex + "0003");
        assertThat(decodeRequest(version2Hex)).hasFieldOrPropertyWithValue("wireVersion", 2);
        assertThat(decodeRequest(version2Hex + "0063"))
                .hasFieldOrPropertyWithValue("wireVersion", RequestCodec.WIRE_VERSION);
    }

    @Test
    void addsNoBytesToAPlainVersion() {
        ByteBuf output = Unpooled.buffer();

        Fields.writeExpiry(output, Versioned.NO_EXPIRY);
        Fields.writeVersion(output, new Version(1, 2));

        assertThat(ByteBufUtil.hexDump(output)).isEqualTo("0000000000000001" + "0000000000000002");
    }

    @Test
    void decodesAWriteWhoseTimestampStartsWithAnyByte() {
        for (long firstByte = 0; firstByte < 256; firstByte++) {
            for (long expiry : new long[] {Versioned.NO_EXPIRY, 9}) {
                for (long revision : new long[] {0, 5}) {
                    var write = new Request.Write(
                            1,
                            Key.of("k", "p"),
                            null,
                            new Version(firstByte << 56, -1, revision),
                            Context.EMPTY,
                            true,
                            expiry);

                    assertThat(decodeRequest(encodeToHex(write))).isEqualTo(write);
                }
            }
        }
    }

    @Test
    void sendsRevisionsAndExpiriesOnlyInVersion3() {
        List<Reply> extended = createReadReplies(new Version(1, 2, 3), 4);
        List<Reply> plain = createReadReplies(new Version(1, 2), Versioned.NO_EXPIRY);

        for (int index = 0; index < extended.size(); index++) {
            ByteBuf frame = encodeFields(extended.get(index), WireVersion.V3).readerIndex(0);

            assertThat(Fields.decodeFully(frame, ReplyCodec::readReply))
                    .usingRecursiveComparison()
                    .isEqualTo(extended.get(index));
            assertThat(ByteBufUtil.hexDump(encodeFields(extended.get(index), WireVersion.V2)))
                    .isEqualTo(ByteBufUtil.hexDump(encodeFields(plain.get(index), WireVersion.V3)));
        }
    }

    @Test
    void decodesTheFieldsOfVersion4() {
        Key key = Key.of("k", "p");
        var transaction = new Transaction(List.of(), List.of(new Step.Read(key)), null);
        List<WriteItem> items = List.of(new WriteItem(key, new Version(1, 2), null, Versioned.NO_EXPIRY));
        var requests = new ArrayList<Request>(List.of(
                new Request.Write(1, items, Context.EMPTY, false, 9),
                new Request.Write(1, items, Context.EMPTY, true, 9),
                new Request.Transact(1, transaction, Context.EMPTY, 4, new AttemptBounds(5, 0, 7))));
        for (Request.ScanMode mode : Request.ScanMode.values()) {
            requests.add(new Request.Scan(1, new KeyRange(key, null), 1, Context.EMPTY, true, false, 0, mode));
        }

        for (Request request : requests) {
            assertThat(decodeRequest(encodeToHex(request))).isEqualTo(request);
        }
    }

    @Test
    void sendsOnlyTheErrorNumbersOfVersion3ToItsClients() {
        for (ErrorCode code : List.of(ErrorCode.DEADLINE_PASSED, ErrorCode.WRITE_CONFLICT)) {
            var failure = new Reply.Failure(1, code, "");

            assertThat(encodeFields(failure, WireVersion.V3).readByte()).isEqualTo((byte) 9);
            assertThat(encodeFields(failure, WireVersion.V4).readByte()).isEqualTo((byte) code.getNumber());
        }
    }

    private static List<Reply> createReadReplies(Version version, long expiry) {
        byte[] bytes = {1};
        return List.of(
                new Reply.Value(1, Context.EMPTY, version, bytes, 0, null, null, expiry),
                new Reply.Page(1, Context.EMPTY, List.of(new Reply.Item(bytes, version, bytes, expiry)), null));
    }

    private static String encodeToHex(Request request) {
        ByteBuf frame = Unpooled.buffer();
        RequestCodec.writeRequest(frame, request);
        return ByteBufUtil.hexDump(frame);
    }

    private static Request decodeRequest(String hex) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex)), RequestCodec::readRequest);
    }

    private static ByteBuf encodeFields(Reply reply, WireVersion wireVersion) {
        ByteBuf output = Unpooled.buffer();
        ReplyCodec.writeReply(output, reply, wireVersion);
        return output.skipBytes(HEADER_BYTES);
    }
}
