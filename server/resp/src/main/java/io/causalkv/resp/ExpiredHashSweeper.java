package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.VersionStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Deletes the fields of expired hashes, and then their reserved rows. The store reports a hash once no write from before
 * its expiry can arrive, and again at each purge until its timer is deleted, so a failed sweep is simply dropped.
 */
final class ExpiredHashSweeper {
    private static final long POLL_MILLIS = 2000;
    private static final int MAX_PARALLEL_SWEEPS = 128;

    /** With the two reserved rows, the tombstones of a page fit one batch. */
    private static final int MAX_PAGE_ITEMS = Limits.MAX_BATCH_ITEMS - 2;

    private final RespServer server;
    private final Set<Key> activeTimerKeys = new HashSet<>();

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
                    var timers = new ArrayList<VersionStore.DueTimer>();
                    while (activeTimerKeys.size() < MAX_PARALLEL_SWEEPS) {
                        VersionStore.DueTimer timer =
                                protocol.getInspector().getStore().pollDueTimer();
                        if (timer == null) {
                            break;
                        }
                        if (activeTimerKeys.add(timer.key())) {
                            timers.add(timer);
                        }
                    }
                    return timers;
                },
                timers -> timers.get().forEach(timer -> new Sweep(timer).readReservedRows()));
    }

    private final class Sweep {
        private final ClientEngine engine = server.getEngine();
        private final SessionState session = new SessionState();
        private final VersionStore.DueTimer timer;
        private final Key headerKey;

        Sweep(VersionStore.DueTimer timer) {
            this.timer = timer;
            headerKey = PartitionHeader.createHeaderKey(timer.key());
        }

        void readReservedRows() {
            engine.getValues(session, List.of(headerKey, timer.key()), continueWith(rows -> {
                if (rows.getLast().expiry() == timer.expiry() && !rows.getLast().isFound()) {
                    sweepPage(rows.getFirst(), new KeyRange(headerKey.withSortKey(new byte[] {0}), null));
                } else {
                    finishSweep();
                }
            }));
        }

        /** A transaction deletes each cleared field that it reads, and leaves one that has been written again. */
        private void sweepPage(ReadResult headerRow, KeyRange range) {
            PartitionHeader header = PartitionHeader.decodeHeader(headerRow.version(), headerRow.value())
                    .applyExpiry();
            Condition unchanged = headerRow.isFound()
                    ? new Condition.VersionEquals(headerKey, Objects.requireNonNull(headerRow.version()))
                    : new Condition.Absent(headerKey);
            engine.scanRange(session, range, MAX_PAGE_ITEMS, Request.ScanMode.UNMASKED, continueWith(page -> {
                var steps = new ArrayList<Step>();
                page.items().stream()
                        .filter(item -> header.clearsItem(item.key(), Objects.requireNonNull(item.version())))
                        .forEach(item -> steps.add(new Step.Read(item.key(), false)));
                KeyRange remainingRange = page.remainingRange();
                if (remainingRange == null) {
                    steps.add(WritePlans.createTombstoneStep(headerKey));
                    steps.add(WritePlans.createTombstoneStep(timer.key()));
                    engine.runTransaction(
                            session, new Transaction(List.of(unchanged), steps), continueWith(_ -> finishSweep()));
                } else {
                    // The first such transaction rewrites an expired header.
                    steps.add(new Step.Read(headerKey));
                    engine.runTransaction(
                            session,
                            new Transaction(List.of(unchanged), steps),
                            continueWith(outcome -> sweepNextPage(outcome, remainingRange)));
                }
            }));
        }

        private void sweepNextPage(TransactionOutcome previous, KeyRange range) {
            if (previous.isApplied()) {
                sweepPage(ReadResult.of(headerKey, previous.getLastResult().findItem()), range);
            } else {
                finishSweep();
            }
        }

        private <T> Callback<T> continueWith(Consumer<T> step) {
            return Callback.of(step, _ -> finishSweep());
        }

        private void finishSweep() {
            activeTimerKeys.remove(timer.key());
            pollTimers();
        }
    }
}
