package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends independent writes, of one key or an atomic batch: each depends on the session's past before the batch, and none on another. Their dots are
 * collected apart from the session, and compacted while the batch runs so that any number of writes fits a context.
 */
final class BatchWrite implements PolledTask {
    private static final int MAX_IN_FLIGHT_COUNT = 2048;
    private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

    /** The number of collected dots at which no further write starts. */
    private static final int MAX_COLLECTED_DOTS = Limits.MAX_CONTEXT_DOTS - 2 * MAX_IN_FLIGHT_COUNT;

    /** The most dots that a batch should leave in its session. */
    private static final int TARGET_DOTS = Limits.MAX_WRITE_DOTS / 2;

    private static final long COMPACTION_INTERVAL_MICROS = 50_000;

    private static final Failure NOT_STARTED =
            new Failure(ErrorCode.TIMEOUT, "not written, because the batch's earlier writes took the whole timeout");

    private final Dispatcher dispatcher;
    private final SessionState session;
    private final SessionState initial;
    private final List<List<Mutation>> writes;
    private final Callback<List<WriteOutcome>> callback;
    private final WriteOutcome[] outcomes;
    private final long deadlineMicros;
    private final SessionState collected = new SessionState();

    /** Dots that are not in {@code collected} yet, because adding them one by one would take quadratic time. */
    private final List<Dot> newDots = new ArrayList<>();

    /** The first write waits for it. Null if the initial context is short enough for a write. */
    private final @Nullable InitialCompaction initialCompaction;

    private int nextIndex;
    private int inFlightCount;
    private long inFlightBytes;
    private boolean advancing;
    private boolean compacting;
    private boolean finished;
    private long nextCompactionMicros = Long.MIN_VALUE;
    private long lastOutcomeMicros;
    private @Nullable Key savedKey;

    /** The reply to the last saved write. It covers the initial context, without the dots that the frontier has passed. */
    private @Nullable Context repliedContext;

    /** @param deadlineMicros the monotonic time at which the batch ends; each write also has the engine's timeout */
    BatchWrite(
            Dispatcher dispatcher,
            SessionState session,
            List<List<Mutation>> writes,
            long deadlineMicros,
            Callback<List<WriteOutcome>> callback) {
        this.dispatcher = dispatcher;
        this.session = session;
        this.writes = List.copyOf(writes);
        this.deadlineMicros = deadlineMicros;
        this.callback = callback;
        initial = session.copyState();
        outcomes = new WriteOutcome[writes.size()];
        initialCompaction = writes.isEmpty() || initial.getContext().getDotCount() <= Limits.MAX_WRITE_DOTS
                ? null
                : new InitialCompaction(
                        dispatcher,
                        initial.getContext(),
                        writes.get(0).get(0).key(),
                        Limits.MAX_WRITE_DOTS,
                        dispatcher.config.timeoutMicros() / 2,
                        this::replaceInitialContext);
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    /** Starts the writes and compactions that are possible now, or finishes. Called after each outcome and tick. */
    @Override
    public void advanceTask() {
        if (advancing || finished) {
            return;
        }
        advancing = true;
        try {
            advanceBatch();
        } finally {
            advancing = false;
        }
    }

    private void advanceBatch() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        if (initialCompaction != null) {
            initialCompaction.advanceTask();
            if (!initialCompaction.isFinished()) {
                return;
            }
        }
        boolean stalled = dispatcher.getTerminalFailure() != null
                || nowMicros >= deadlineMicros
                || (inFlightCount == 0
                        && nextIndex > 0
                        && nowMicros - lastOutcomeMicros > dispatcher.config.timeoutMicros());
        while (nextIndex < outcomes.length && hasCapacity() && (stalled || getDotCount() < MAX_COLLECTED_DOTS)) {
            startWrite(nextIndex++, nowMicros);
        }
        boolean allDone = nextIndex == outcomes.length && inFlightCount == 0;
        if (savedKey != null
                && !stalled
                && !compacting
                && nowMicros >= nextCompactionMicros
                && getDotCount() > (allDone ? TARGET_DOTS : MAX_COLLECTED_DOTS / 2)) {
            startCompaction(savedKey, nowMicros);
        }
        if (allDone && (stalled || getDotCount() <= TARGET_DOTS)) {
            collectNewDots();
            if (repliedContext != null) {
                session.applyReply(initial.getContext(), repliedContext);
            }
            session.mergeState(collected);
            List<WriteOutcome> result = List.of(outcomes);
            finished = true;
            callback.handleSuccess(result);
        }
    }

    private void replaceInitialContext(Context compacted) {
        session.applyReply(initial.getContext(), compacted);
        initial.applyReply(initial.getContext(), compacted);
        advanceTask();
    }

    private void endCompaction() {
        compacting = false;
        advanceTask();
    }

    private boolean hasCapacity() {
        return inFlightCount < Math.min(MAX_IN_FLIGHT_COUNT, (dispatcher.config.maxOperations() + 1) / 2)
                && inFlightBytes < MAX_IN_FLIGHT_BYTES;
    }

    private void startWrite(int index, long nowMicros) {
        List<Mutation> mutations = writes.get(index);
        Mutation mutation = mutations.get(0);
        if (nowMicros >= deadlineMicros) {
            outcomes[index] = new WriteOutcome(mutation.key(), null, NOT_STARTED);
            return;
        }
        if (getDotCount() >= MAX_COLLECTED_DOTS) {
            outcomes[index] = new WriteOutcome(
                    mutation.key(),
                    null,
                    new Failure(
                            ErrorCode.TOO_MANY_DEPENDENCIES,
                            "the frontier has not covered the batch's earlier writes"));
            return;
        }
        long byteCount = Mutation.countBytes(mutations);
        inFlightCount++;
        inFlightBytes += byteCount;
        SessionState writer = initial.copyState();
        writer.setVersionTimeMapper(session.getVersionTimeMapper());
        writer.setWriteRetryCondition(session.getWriteRetryCondition());
        Consumer<WriteOutcome> recorder = outcome -> {
            if (outcomes[index] == null) {
                collectWrite(writer, outcome);
                outcomes[index] = outcome;
                inFlightCount--;
                inFlightBytes -= byteCount;
            }
            advanceTask();
        };
        var write = WriteOperation.createBatch(
                dispatcher,
                writer,
                mutations,
                Callback.of(
                        version -> recorder.accept(new WriteOutcome(mutation.key(), version, null)),
                        failure -> recorder.accept(new WriteOutcome(mutation.key(), null, failure))));
        write.quota = dispatcher.partQuota;
        write.startOperation(nowMicros, Math.min(deadlineMicros, nowMicros + dispatcher.config.timeoutMicros()));
    }

    private void collectWrite(SessionState writer, WriteOutcome outcome) {
        lastOutcomeMicros = dispatcher.host.getMonotonicMicros();
        if (outcome.version() != null) {
            savedKey = outcome.key();
            repliedContext = writer.getContext();
        }
        Context context = writer.getContext();
        collected.lowerStartTime(writer.getStartMicros());
        collected.raiseVersionFloor(writer.getVersionFloor());
        collected.applyReply(Context.EMPTY, context.removeDots());
        for (int index = 0; index < context.getDotCount(); index++) {
            // The session already covers the dots of the initial context.
            if (!initial.getContext().listsDot(context.getDot(index))) {
                newDots.add(context.getDot(index));
            }
        }
    }

    private void startCompaction(Key routingKey, long nowMicros) {
        compacting = true;
        nextCompactionMicros = nowMicros + COMPACTION_INTERVAL_MICROS;
        collectNewDots();
        Consumer<Object> onOutcome = outcome -> endCompaction();
        new CompactOperation(dispatcher, collected, routingKey, Callback.of(onOutcome, onOutcome::accept))
                .startOperation();
    }

    private void collectNewDots() {
        collected.applyReply(Context.EMPTY, Context.EMPTY.addDots(newDots.toArray(Dot[]::new)));
        newDots.clear();
    }

    private int getDotCount() {
        return collected.getContext().getDotCount() + newDots.size();
    }
}
