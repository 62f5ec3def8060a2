package io.causalkv.protocol.model;

import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Version;

/**
 * The versions of an imported header under {@code hold}, in ascending order: provisional, withdrawn and confirmed. An import tells them apart
 * by their timestamps. A restore has only one, and uses their ids. See journal/imported-hashes.md.
 */
public record HeaderVersions(PurgeHold hold) {
    /** A file's lines have this many timestamps at most. Confirmed headers have the hold's highest ones, in the order of their lines. */
    public static final long LINE_TIMESTAMP_COUNT = 1 << 12;

    private static final int PROVISIONAL_ORDINAL = 1;
    private static final int WITHDRAWN_ORDINAL = 2;
    private static final int CONFIRMED_ORDINAL = 3;

    public Version createProvisional(Version lineVersion) {
        return isRestore() ? createRestoredVersion(PROVISIONAL_ORDINAL) : lineVersion;
    }

    public Version createWithdrawn() {
        return isRestore()
                ? createRestoredVersion(WITHDRAWN_ORDINAL)
                : new Version(getWithdrawnTimestamp(), Long.MAX_VALUE);
    }

    /** Returns {@code lineVersion} if that is confirmed already. */
    public Version createConfirmed(Version lineVersion) {
        if (isRestore()) {
            return createRestoredVersion(CONFIRMED_ORDINAL);
        }
        long offset = Math.min(lineVersion.timestamp() - hold.minTimestamp(), LINE_TIMESTAMP_COUNT - 1);
        return lineVersion.timestamp() > getWithdrawnTimestamp()
                ? lineVersion
                : new Version(getWithdrawnTimestamp() + 1 + offset, lineVersion.id());
    }

    public boolean isProvisional(Version version) {
        return !version.isResult()
                && (isRestore()
                        ? ImportedVersions.hasSameOrdinal(version, createRestoredVersion(PROVISIONAL_ORDINAL))
                        : version.timestamp() >= hold.minTimestamp() && version.timestamp() < getWithdrawnTimestamp());
    }

    private long getWithdrawnTimestamp() {
        return hold.maxTimestamp() - LINE_TIMESTAMP_COUNT;
    }

    public boolean isRestore() {
        return hold.minTimestamp() == hold.maxTimestamp();
    }

    private Version createRestoredVersion(long ordinal) {
        return new Version(hold.maxTimestamp(), ordinal << Integer.SIZE ^ Long.MIN_VALUE);
    }
}
