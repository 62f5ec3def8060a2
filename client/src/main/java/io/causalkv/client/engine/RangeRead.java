package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.KeyRange;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole range from one snapshot. One replica takes the snapshot and holds it while the pages are fetched. If it
 * fails meanwhile, the read starts again at another.
 *
 * @param <T> what the caller keeps of the items
 */
final class RangeRead<T> {
    static final long NO_DEADLINE = Long.MAX_VALUE;

    /** A replica reads the whole range, with its tombstones, before it sends the first page. */
    static final long SNAPSHOT_GRACE_PERIOD_MICROS = 25_000_000;

    /** One for each replica that may fail, and one that succeeds. */
    private static final int MAX_SNAPSHOT_COUNT = 4;

    private final Dispatcher dispatcher;
    private final SessionState session;
    private final Context context;
    private final KeyRange range;
    private final int pageLimit;
    private final Function<List<ReadResult>, List<T>> pageConverter;
    private final Runnable restartListener;
    private final Callback<List<T>> callback;
    private final long readDeadlineMicros;
    private List<T> items = new ArrayList<>();
    private int snapshotCount;

    RangeRead(
            Dispatcher dispatcher,
            SessionState session,
            KeyRange range,
            int pageLimit,
            long readDeadlineMicros,
            Function<List<ReadResult>, List<T>> pageConverter,
            Runnable restartListener,
            Callback<List<T>> callback) {
        this.dispatcher = dispatcher;
        this.session = session;
        this.range = range;
        this.pageLimit = pageLimit;
        this.readDeadlineMicros = readDeadlineMicros;
        this.pageConverter = pageConverter;
        this.restartListener = restartListener;
        this.callback = callback;
        context = session.getContext();
    }

    void startSnapshot() {
        snapshotCount++;
        items.clear();
        new PageRead(range, Request.Scan.NEW_SNAPSHOT, Operation.NO_NODE).startRead();
    }

    /**
     * Returns the range of the next page, or null. A local replica answers that within this call stack, where a variable with
     * the unconverted items would keep those of all pages reachable.
     */
    private @Nullable KeyRange addPage(Reply.Page received) {
        ScanPage page = ScanOperation.convertPage(dispatcher, range, received);
        items.addAll(pageConverter.apply(page.items()));
        return page.remainingRange();
    }

    /** Forgets the items, because an attempt that is still in flight keeps this object reachable. */
    private List<T> takeItems() {
        List<T> taken = items;
        items = new ArrayList<>();
        return taken;
    }

    private final class PageRead extends Operation {
        private final KeyRange remainingRange;
        private final long snapshotId;

        PageRead(KeyRange remainingRange, long snapshotId, int holderId) {
            super(RangeRead.this.dispatcher, range.start());
            this.remainingRange = remainingRange;
            this.snapshotId = snapshotId;
            preferredNodeId = holderId;
        }

        void startRead() {
            long nowMicros = dispatcher.host.getMonotonicMicros();
            startOperation(nowMicros, Math.min(nowMicros + dispatcher.config.timeoutMicros(), readDeadlineMicros));
        }

        @Override
        int getSessionEpoch() {
            return context.getEpoch();
        }

        @Override
        Request createRequest(long id, boolean lastResort, long nowMicros) {
            return new Request.Scan(id, remainingRange, pageLimit, context, lastResort, session.isStable(), snapshotId);
        }

        @Override
        long getGracePeriodMicros() {
            return snapshotId == Request.Scan.NEW_SNAPSHOT && readDeadlineMicros == NO_DEADLINE
                    ? SNAPSHOT_GRACE_PERIOD_MICROS
                    : 0;
        }

        /** No other replica has the snapshot, so a failure ends the page unless its holder may still answer. */
        @Override
        void recordAttemptFailure(ErrorCode code, boolean mayHaveRun) {
            if (snapshotId != Request.Scan.NEW_SNAPSHOT && !isAwaitingResponsiveNode()) {
                failWithLastCause();
            }
        }

        @Override
        SessionState getSession() {
            return session;
        }

        @Override
        void completeOperation(Reply reply) {
            var received = (Reply.SnapshotPage) reply;
            KeyRange nextRange;
            try {
                nextRange = addPage(received.page());
            } catch (InvalidInputException e) {
                takeItems();
                callback.handleFailure(new Failure(e.getCode(), String.valueOf(e.getMessage())));
                return;
            }
            if (nextRange != null) {
                new PageRead(nextRange, received.snapshotId(), preferredNodeId).startRead();
            } else {
                session.applyRead(
                        context, received.page().context(), received.page().inherited());
                callback.handleSuccess(takeItems());
            }
        }

        @Override
        void reportFailure(ErrorCode code, String message) {
            boolean isContinuation = snapshotId != Request.Scan.NEW_SNAPSHOT && code.isRetryable();
            if (isContinuation && dispatcher.host.getMonotonicMicros() >= readDeadlineMicros) {
                callback.handleFailure(new Failure(
                        ErrorCode.TIMEOUT,
                        String.format(
                                Locale.ROOT,
                                "only %d items of the range arrived within %d ms; raise the timeout, or read it page by page",
                                takeItems().size(),
                                dispatcher.config.timeoutMicros() / 1000)));
            } else if (isContinuation && snapshotCount < MAX_SNAPSHOT_COUNT) {
                restartListener.run();
                startSnapshot();
            } else {
                takeItems();
                callback.handleFailure(new Failure(code, message));
            }
        }
    }
}
