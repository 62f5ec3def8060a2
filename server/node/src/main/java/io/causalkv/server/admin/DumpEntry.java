package io.causalkv.server.admin;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed version of a key at one replica.
 *
 * @param valueChecksum see {@link #computeChecksum}
 */
public record DumpEntry(Key key, Version version, boolean tombstone, boolean settled, int valueChecksum) {
    static DumpEntry of(Key key, Version version, byte @Nullable [] value, boolean settled) {
        return new DumpEntry(key, version, value == null, settled, computeChecksum(value));
    }

    /** Returns the CRC-32C of {@code value}, or 0 for a tombstone. */
    public static int computeChecksum(byte @Nullable [] value) {
        if (value == null) {
            return 0;
        }
        var checksum = new CRC32C();
        checksum.update(value);
        return (int) checksum.getValue();
    }

    /** Returns a hash of the key, the version and the value. The digest of a set of entries is the sum of theirs. */
    long computeDigest() {
        return computeDigest(key.getLocator(), key.hashCode(), version, valueChecksum);
    }

    static long computeDigest(long firstField, long secondField, Version version, int valueChecksum) {
        long hash = mixHash(firstField, secondField);
        hash = mixHash(hash, version.timestamp());
        hash = mixHash(hash, version.id());
        hash = version.revision() == 0 ? hash : mixHash(hash, version.revision());
        return mixHash(hash, valueChecksum);
    }

    private static long mixHash(long hash, long value) {
        long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
