package io.causalkv.protocol.model;

import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Version;

/**
 * The versions of an imported header under {@code hold}, in ascending order: provisional, withdrawn and confirmed. An import tells them apart
 * by their timestamps. A restore has only one, and uses their ids. See journal/imported-hashes.md.
 */
public record HeaderVersions(PurgeHold hold) {
    private static final int PROVISIONAL_ORDINAL = 1;
    private static final int WITHDRAWN_ORDINAL = 2;
    private static final int CONFIRMED_ORDINAL = 3;

    public Version createProvisional(Version lineVersion) {
        return isRestore() ? createRestoredVersion(PROVISIONAL_ORDINAL) : lineVersion;
    }

    public Version createWithdrawn() {
        return isRestore()
                ? createRestoredVersion(WITHDRAWN_ORDINAL)
                : new Version(hold.maxTimestamp() - 1, Long.MAX_VALUE);
    }

    public Version createConfirmed(Version lineVersion) {
        return isRestore()
                ? createRestoredVersion(CONFIRMED_ORDINAL)
                : new Version(hold.maxTimestamp(), lineVersion.id());
    }

    public boolean isProvisional(Version version) {
        return !version.isResult()
                && (isRestore()
                        ? ImportedVersions.hasSameOrdinal(version, createRestoredVersion(PROVISIONAL_ORDINAL))
                        : version.timestamp() >= hold.minTimestamp() && version.timestamp() < hold.maxTimestamp() - 1);
    }

    private boolean isRestore() {
        return hold.minTimestamp() == hold.maxTimestamp();
    }

    private Version createRestoredVersion(long ordinal) {
        return new Version(hold.maxTimestamp(), ordinal << Integer.SIZE ^ Long.MIN_VALUE);
    }
}
