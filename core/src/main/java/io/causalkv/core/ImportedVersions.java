package io.causalkv.core;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The versions of the lines of an imported file. The lowest 32 bits of their ids are a checksum of the item. */
public final class ImportedVersions {
    private static final long CHECKSUM_MASK = 0xFFFF_FFFFL;

    private ImportedVersions() {}

    /**
     * Returns a version that grows with {@code ordinal}, so that the last line of a key wins in any order of arrival.
     * The checksum makes replicas agree if two parts of an import have a key at the same ordinal.
     */
    public static Version createVersion(long baseTimestamp, long ordinal, Key key, byte[] value, long expiry) {
        var version = new Version(baseTimestamp + (ordinal >>> Integer.SIZE), ordinal << Integer.SIZE ^ Long.MIN_VALUE);
        return replaceChecksum(version, key, value, expiry);
    }

    /** Returns the version of another item at the ordinal of {@code version}. */
    public static Version replaceChecksum(Version version, Key key, byte[] value, long expiry) {
        return new Version(version.timestamp(), (version.id() & ~CHECKSUM_MASK) | computeChecksum(key, value, expiry));
    }

    /** Returns whether the versions differ at most in their checksums. */
    public static boolean hasSameOrdinal(Version first, Version second) {
        return first.timestamp() == second.timestamp() && ((first.id() ^ second.id()) & ~CHECKSUM_MASK) == 0;
    }

    /** Returns whether an import has created {@code version}, as opposed to a session, whose ids are random. */
    public static boolean isImportedVersion(Version version, Key key, byte[] value, long expiry) {
        return (version.id() & CHECKSUM_MASK) == computeChecksum(key, value, expiry);
    }

    private static long computeChecksum(Key key, byte[] value, long expiry) {
        var checksum = new CRC32C();
        checksum.update(key.getEncoded());
        checksum.update(value);
        if (expiry != Versioned.NO_EXPIRY) {
            checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, expiry));
        }
        return checksum.getValue();
    }
}
