package io.causalkv.core.transaction;

import io.causalkv.core.Version;

/**
 * The version of a header whose expiry has ended because its hash had no field. An import that later brings a field must not take that
 * header for the result of a PERSIST.
 */
public final class EmptiedHashVersions {
    private static final long EMPTIED_ID = Long.MIN_VALUE + 3;

    private EmptiedHashVersions() {}

    public static boolean isEmptiedResult(Version version) {
        return version.isResult() && version.id() == EMPTIED_ID;
    }

    /** Returns the version with which an import ends the expiry of a hash that may have been emptied after its start. */
    public static Version createImportedVersion(long timestamp) {
        return new Version(timestamp, EMPTIED_ID);
    }

    /** Returns the marked version that follows {@code result}. */
    static Version markResult(Version result) {
        return new Version(result.timestamp() + 1, EMPTIED_ID, result.revision());
    }

    /** A result has the id of its base, and must not inherit the mark. */
    static Version removeMark(Version result) {
        return isEmptiedResult(result) ? new Version(result.timestamp(), EMPTIED_ID + 1, result.revision()) : result;
    }
}
