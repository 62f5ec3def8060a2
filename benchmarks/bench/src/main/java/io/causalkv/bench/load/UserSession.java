package io.causalkv.bench.load;

import io.causalkv.client.engine.SessionState;

/** A session of the workload. One thread at a time owns it, and it has at most one request in flight. */
final class UserSession {
    static final long NO_TIME = Long.MIN_VALUE;

    /** The session's number in the history. */
    final int id;

    final SessionState state;
    /** Whether a site other than the session's own has served it since a fault began. */
    boolean rebound;
    /** The scheduled time of the first of the session's consecutive failures, or {@link #NO_TIME}. */
    long firstFailureMicros = NO_TIME;

    UserSession(int id, SessionState state) {
        this.id = id;
        this.state = state;
    }
}
