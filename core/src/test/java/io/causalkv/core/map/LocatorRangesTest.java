package io.causalkv.core.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Locator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LocatorRangesTest {
    private static final int PARTITION_COUNT = 40;

    @Test
    void agreesWithABitSet() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            long first = random.nextLong(1L << PARTITION_COUNT);
            long second = random.nextLong(1L << PARTITION_COUNT);
            assertThat(createRanges(first).uniteWith(createRanges(second))).isEqualTo(createRanges(first | second));
            assertThat(createRanges(first).intersectWith(createRanges(second))).isEqualTo(createRanges(first & second));
            LocatorRanges complement = LocatorRanges.FULL.subtractRanges(createRanges(first));
            for (long index = 0; index < PARTITION_COUNT; index++) {
                assertThat(complement.contains(index * Locator.SORT_HASH_COUNT + round % Locator.SORT_HASH_COUNT))
                        .isEqualTo((first >> index & 1) == 0);
            }
            ByteBuf encoded = Unpooled.buffer();
            LocatorRanges.writeRanges(encoded, complement);
            assertThat(LocatorRanges.readRanges(encoded)).isEqualTo(complement);
        }
    }

    @Test
    void coversTheLastPartition() {
        assertThat(LocatorRanges.between(0, Long.MAX_VALUE)).isEqualTo(LocatorRanges.FULL);
    }

    private static LocatorRanges createRanges(long bits) {
        return LocatorRanges.ofPartitions(LongStream.range(0, PARTITION_COUNT)
                .filter(index -> (bits >> index & 1) == 1)
                .map(index -> index * Locator.SORT_HASH_COUNT + 7));
    }
}
