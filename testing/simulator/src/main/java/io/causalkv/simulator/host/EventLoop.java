package io.causalkv.simulator.host;

import io.causalkv.simulator.runtime.EventQueue;
import io.causalkv.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The event loop of one start of a node. While it is paused its actions queue up; once it is stopped they are dropped.
 */
final class EventLoop implements Scheduler {
    private final EventQueue events;
    private final Runnable afterAction;
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();
    private boolean paused;
    private boolean stopped;

    EventLoop(EventQueue events, Runnable afterAction) {
        this.events = events;
        this.afterAction = afterAction;
    }

    @Override
    public void scheduleAfter(long delayMicros, Runnable action) {
        events.scheduleAfter(delayMicros, () -> runAction(action));
    }

    void runAction(Runnable action) {
        if (stopped) {
            return;
        }
        if (paused) {
            deferredActions.add(action);
        } else {
            action.run();
            afterAction.run();
        }
    }

    void setPaused(boolean newPaused) {
        paused = newPaused;
        while (!paused && !deferredActions.isEmpty()) {
            runAction(deferredActions.remove());
        }
    }

    void stopLoop() {
        stopped = true;
        deferredActions.clear();
    }
}
