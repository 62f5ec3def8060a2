package io.causalkv.backup.load;

import io.causalkv.backup.file.Sha256;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The keys that a source has more than once, as sorted 64-bit digests, and the version ids of their items that expire. */
public final class RepeatedKeys {
    /** A larger source is read several times, each for a part of the digests. */
    private static final int ITEMS_PER_PASS = 8 << 20;

    private final long[] digests;
    private final long[] expiringVersionIds;

    private RepeatedKeys(long[] digests, CheckedSource source) {
        this.digests = digests;
        expiringVersionIds = collectSorted(
                source,
                items -> items.filter(item -> item.expiry() != Versioned.NO_EXPIRY && containsKey(item.key()))
                        .mapToLong(item -> item.version().id()));
    }

    public static RepeatedKeys findRepeatedKeys(CheckedSource source) throws IOException {
        long passCount = Math.ceilDiv(source.getItemCount(), ITEMS_PER_PASS);
        try {
            return new RepeatedKeys(
                    LongStream.range(0, passCount)
                            .flatMap(passIndex -> listRepeatedDigests(source, passIndex, passCount))
                            .sorted()
                            .toArray(),
                    source);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    public boolean containsKey(Key key) {
        return Arrays.binarySearch(digests, computeDigest(key)) >= 0;
    }

    /** Returns whether {@code version} is that of an expiring item with a repeated key, at any base timestamp. */
    public boolean containsExpiringVersion(Version version) {
        return Arrays.binarySearch(expiringVersionIds, version.id()) >= 0;
    }

    private static long[] collectSorted(CheckedSource source, Function<Stream<VersionedValue>, LongStream> mapper) {
        LongStream.Builder selected = LongStream.builder();
        for (BlockSource.Block block :
                source.readBlocks(IntStream.range(0, source.getBlockCount()).toArray())) {
            mapper.apply(block.items().stream()).forEach(selected);
        }
        return selected.build().sorted().toArray();
    }

    private static LongStream listRepeatedDigests(CheckedSource source, long passIndex, long passCount) {
        long[] sorted = collectSorted(
                source,
                items -> items.mapToLong(item -> computeDigest(item.key()))
                        .filter(digest -> Math.floorMod(digest, passCount) == passIndex));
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
