package io.causalkv.audit.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One completed operation. The operations of a session do not overlap, and no two times in a history are equal.
 *
 * @param site where the session was; a Java client may have rebound to another one
 * @param exportMicros for an import, the {@code endMicros} of the export that supplied the token
 * @param error the error code and message, or null after a success
 */
public record Operation(
        int session,
        Kind kind,
        Protocol protocol,
        String site,
        long startMicros,
        long endMicros,
        List<Item> items,
        long exportMicros,
        @Nullable String error) {
    /** The error of an operation whose Redis connection failed. */
    public static final String DISCONNECTED = "DISCONNECTED";

    /** What an operation does to its session's causal past. */
    public enum Kind {
        /** A get, multi-get or scan. Its items are one snapshot, and name the absent keys too. */
        READ,
        /** A put, delete or batch. Its items are concurrent with each other. */
        WRITE,
        EXPORT,
        IMPORT,
        /** Continues the session from its token, at another site or with the other protocol. */
        ROAM,
        /** Forgets the causal past. A session that does this never writes or exports. */
        RESET
    }

    /** How the session reaches the cluster. */
    public enum Protocol {
        JAVA,
        REDIS,
        /** A Redis connection without a token. Its causal past has every earlier reply to such a connection of its site. */
        REDIS_SITE,
        /** A backup, which counts as one read of all keys. */
        BACKUP
    }
}
