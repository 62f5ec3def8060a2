package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FieldsTest {
    @Test
    void writesTheSameIntegerWithAndWithoutRoomForEightBytes() {
        var random = new SplittableRandom(1);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long value : new long[] {1L << shift, (1L << shift) - 1, random.nextLong() >>> shift}) {
                byte[] encoded = Fields.encodeToBytes(output -> Fields.writeVarLong(output, value));
                ByteBuf exactBuffer = Unpooled.buffer(encoded.length, encoded.length);

                Fields.writeVarLong(exactBuffer, value);

                assertThat(ByteBufUtil.getBytes(exactBuffer)).isEqualTo(encoded);
                assertThat(Fields.decodeFromBytes(encoded, Fields::readVarLong)).isEqualTo(value);
                assertThat(encoded).hasSize(Math.max(1, (Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7));
            }
        }
    }
}
