package io.causalkv.backup.load;

import io.causalkv.backup.file.Sha256;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys that a source has more than once, as sorted 64-bit digests. */
public final class RepeatedKeys {
    /** A larger source is read several times, each for a part of the digests. */
    private static final int ITEMS_PER_PASS = 8 << 20;

    private final long[] digests;

    private RepeatedKeys(long[] digests) {
        this.digests = digests;
    }

    public static RepeatedKeys findRepeatedKeys(CheckedSource source) throws IOException {
        long passCount = Math.ceilDiv(source.getItemCount(), ITEMS_PER_PASS);
        try {
            return new RepeatedKeys(LongStream.range(0, passCount)
                    .flatMap(passIndex -> listRepeatedDigests(source, passIndex, passCount))
                    .sorted()
                    .toArray());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    public boolean containsKey(Key key) {
        return Arrays.binarySearch(digests, computeDigest(key)) >= 0;
    }

    private static LongStream listRepeatedDigests(CheckedSource source, long passIndex, long passCount) {
        LongStream.Builder selected = LongStream.builder();
        for (BlockSource.Block block :
                source.readBlocks(IntStream.range(0, source.getBlockCount()).toArray())) {
            block.items().stream()
                    .map(VersionedValue::key)
                    .mapToLong(RepeatedKeys::computeDigest)
                    .filter(digest -> Math.floorMod(digest, passCount) == passIndex)
                    .forEach(selected);
        }
        long[] sorted = selected.build().sorted().toArray();
        return IntStream.range(1, sorted.length)
                .filter(index -> sorted[index] == sorted[index - 1])
                .mapToLong(index -> sorted[index]);
    }

    private static long computeDigest(Key key) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(key.getEncoded());
        return Sha256.finishAsLong(digest);
    }
}
