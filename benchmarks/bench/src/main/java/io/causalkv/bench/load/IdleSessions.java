package io.causalkv.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.rng.UniformRandomProvider;

/**
 * The sessions that have no request in flight, taken in random order. A session's state is rarely in the processor's
 * cache, so several are drawn at once and their misses overlap. Not thread-safe.
 */
final class IdleSessions {
    private static final int DRAW_COUNT = 16;

    private final UniformRandomProvider random;
    private final List<UserSession> undrawn = new ArrayList<>();
    private final ArrayDeque<UserSession> drawn = new ArrayDeque<>();
    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("unused")
    private long prefetchSum;

    IdleSessions(UniformRandomProvider random) {
        this.random = random;
    }

    int getCount() {
        return undrawn.size() + drawn.size();
    }

    boolean isEmpty() {
        return getCount() == 0;
    }

    List<UserSession> listSessions() {
        var sessions = new ArrayList<>(undrawn);
        sessions.addAll(drawn);
        return sessions;
    }

    void addSession(UserSession session) {
        undrawn.add(session);
    }

    /** Removes a session and returns it. There must be one. */
    UserSession takeSession() {
        if (drawn.isEmpty()) {
            drawSessions();
        }
        return drawn.remove();
    }

    private void drawSessions() {
        while (drawn.size() < DRAW_COUNT && !undrawn.isEmpty()) {
            int index = random.nextInt(undrawn.size());
            UserSession last = undrawn.removeLast();
            drawn.add(index == undrawn.size() ? last : undrawn.set(index, last));
        }
        for (UserSession session : drawn) {
            prefetchSum += session.state.getMaxTimestamp();
        }
    }
}
