package io.causalkv.protocol.replication;

import io.causalkv.protocol.node.LocalNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks the followers of one stream that run, but acknowledge late because their log is slow or they are catching up. A write that
 * lacks a second copy may then succeed on a retry, at this origin or at that follower. See journal/laggards.md.
 */
final class LateFollowers {
    /** The highest delay of a log that can still commit writes, in failure timeouts. It also bounds the interval of its statuses. */
    static final int MAX_SLOW_LOG_TIMEOUTS = 3;

    /** For how many failure timeouts after a silence a follower may be behind by any distance. */
    private static final int CATCH_UP_TIMEOUTS = 10;

    /** The monotonic times of a follower's first status after a silence and of its last status, and whether the last was late. */
    private record Contact(long firstMicros, long lastMicros, boolean isLate) {}

    private final LocalNode node;
    private final Map<Integer, Contact> contactsByPeerId = new HashMap<>();

    LateFollowers(LocalNode node) {
        this.node = node;
    }

    /** Records a status that trails the end of the stream by {@code lagMicros}. */
    void recordStatus(int peerId, long lagMicros) {
        long nowMicros = node.getMonotonicMicros();
        long timeoutMicros = node.getTimeoutMicros();
        Contact previous = contactsByPeerId.get(peerId);
        long firstMicros = previous != null && isRecent(previous) ? previous.firstMicros : nowMicros;
        long delayMicros = lagMicros - node.getRoundTripMicros(peerId);
        // A follower that stays far behind does not receive the stream, and must not delay the failure of writes.
        boolean isLate = delayMicros > timeoutMicros / 4
                && (delayMicros < MAX_SLOW_LOG_TIMEOUTS * timeoutMicros
                        || nowMicros - firstMicros < CATCH_UP_TIMEOUTS * timeoutMicros);
        contactsByPeerId.put(peerId, new Contact(firstMicros, nowMicros, isLate));
    }

    boolean isLate(int peerId) {
        Contact contact = contactsByPeerId.get(peerId);
        return contact != null && contact.isLate && isRecent(contact);
    }

    /**
     * Returns whether the follower is late, and will acknowledge a write of the present once it has caught up. After a start it repeats
     * its fence promises for up to a timeout, and a write below them would block all later acknowledgments until it is aborted.
     */
    boolean expectsAcknowledgment(int peerId) {
        Contact contact = contactsByPeerId.get(peerId);
        return contact != null
                && isLate(peerId)
                && node.getMonotonicMicros() - contact.firstMicros >= node.getTimeoutMicros();
    }

    private boolean isRecent(Contact contact) {
        return node.getMonotonicMicros() - contact.lastMicros <= MAX_SLOW_LOG_TIMEOUTS * node.getTimeoutMicros();
    }
}
