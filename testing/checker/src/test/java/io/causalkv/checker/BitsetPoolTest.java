package io.causalkv.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BitsetPoolTest {
    @Test
    void unitesSetsAcrossPagesBeforeAndAfterClear() {
        var pool = new BitsetPool();
        for (int round = 0; round < 2; round++) {
            int firstBit = round;
            int[] handles = IntStream.range(0, 3 * BitsetPool.SETS_PER_PAGE)
                    .map(index -> pool.shareSet(pool.setBit(BitsetPool.EMPTY, computeBit(firstBit, index))))
                    .toArray();
            for (int index = 0; index < handles.length; index++) {
                int otherIndex = handles.length - 1 - index;
                int union = pool.uniteSets(handles[index], handles[otherIndex]);

                assertThat(listBits(pool, union))
                        .containsOnly(computeBit(firstBit, index), computeBit(firstBit, otherIndex));
                assertThat(listBits(pool, handles[index])).containsOnly(computeBit(firstBit, index));
            }
            pool.clear();
        }
    }

    /** The modulus does not divide the page size, so sets at one offset of different pages differ. */
    private static int computeBit(int firstBit, int index) {
        return (firstBit + index) % (BitsetPool.BIT_COUNT - 1);
    }

    private static int[] listBits(BitsetPool pool, int handle) {
        return IntStream.range(0, BitsetPool.BIT_COUNT)
                .filter(bit -> pool.getBit(handle, bit))
                .toArray();
    }
}
