package io.causalkv.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortKeyDigestTest {
    private static final long POSITION = 1_800_000_000_000_000L;
    private static final Key KEY = Key.of("carts", null, "user1", "product-00000042");

    @Test
    void dotNamesOnlyItsOwnKey() {
        Dot dot = Dot.forWrite(1, POSITION, KEY);

        assertThat(IntStream.range(0, 100_000)
                        .mapToObj(number -> Key.of("carts", null, "user1", "product-000000" + number))
                        .filter(dot::mayNameKey))
                .containsExactly(KEY);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, POSITION})
    void codecKeepsDigests(long timestamp) {
        Context context = createContext(timestamp);

        assertThat(Fields.decodeFully(encodeContext(context), ContextCodec::readClientContext))
                .isEqualTo(context);
    }

    /** Release 0.1.0 decodes these bytes as the same context without the digests. */
    @Test
    void encodingIsStable() {
        assertThat(ByteBufUtil.hexDump(encodeContext(createContext(POSITION))))
                .isEqualTo(
                        "066517289880000401040000bde4c1c5c04e0001008080b1a2b9d1cc0101030002014b3d00004df2112502014b3d00004df211250202679900004df211000203fffffffffffffffa");
    }

    private static Context createContext(long timestamp) {
        return Context.of(1, timestamp, List.of(new Cap(timestamp / 2, NodeSet.of(3))))
                .addDots(
                        new Dot(1, POSITION + 1, KEY.getLocator()),
                        Dot.forWrite(1, POSITION + 2, KEY),
                        Dot.forWrite(2, POSITION + 3, Key.of("users", "user1")),
                        Dot.forShard(3, POSITION + 4, 5));
    }

    private static ByteBuf encodeContext(Context context) {
        ByteBuf buffer = Unpooled.buffer();
        ContextCodec.writeContext(buffer, context);
        return buffer;
    }
}
