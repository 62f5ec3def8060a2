package io.causalkv.resp;

import io.causalkv.client.engine.HashSweep;
import io.causalkv.core.Key;
import io.causalkv.protocol.host.VersionStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Starts a {@link HashSweep} for each hash that has expired, or whose partition tombstone masks a row. The store reports a hash
 * again at each purge until its sweep has ended, so a failed sweep is simply dropped.
 */
final class ExpiredHashSweeper {
    private static final long POLL_MILLIS = 2000;
    private static final int MAX_PARALLEL_SWEEPS = 128;

    private final RespServer server;
    private final Set<Key> activePartitions = new HashSet<>();

    /** It only reads the protocol's state, on the event loop that owns it. */
    private BooleanSupplier isImportActive = () -> true;

    ExpiredHashSweeper(RespServer server) {
        this.server = server;
    }

    /** Polls until the event loop ends. */
    void pollRepeatedly() {
        server.scheduleTask(
                () -> {
                    pollTimers();
                    pollRepeatedly();
                },
                POLL_MILLIS);
    }

    private void pollTimers() {
        server.queryProtocol(
                protocol -> {
                    isImportActive =
                            () -> !protocol.getPurgeHolds().getActiveHolds().isEmpty();
                    var timers = new ArrayList<VersionStore.DueTimer>();
                    while (activePartitions.size() < MAX_PARALLEL_SWEEPS && !isImportActive.getAsBoolean()) {
                        VersionStore.DueTimer timer =
                                protocol.getInspector().getStore().pollDueTimer();
                        if (timer == null) {
                            break;
                        }
                        if (activePartitions.add(timer.partition())) {
                            timers.add(timer);
                        }
                    }
                    return timers;
                },
                timers -> timers.get()
                        .forEach(timer -> HashSweep.sweepHash(
                                server.getEngine(),
                                timer.partition(),
                                timer.dueMicros(),
                                timer.settledPosition(),
                                isImportActive,
                                () -> {
                                    activePartitions.remove(timer.partition());
                                    pollTimers();
                                })));
    }
}
