package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.ReadValidity;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads several keys from one causally consistent snapshot. It reads all keys, unites the contexts of the replies, and
 * reads again under the union those keys whose results may not hold under it.
 *
 * <p>A newer map in the union may have a new origin, so it invalidates a result too, but only once. Two maps after a
 * replica's answer, every activation follows a later report of that replica, and starts the new stream above the
 * watermarks of the answer. A second answer under any newer map therefore knows all origins up to that position.
 */
final class MultiGet {
    private static final int MAX_ROUND_COUNT = 8;

    /** A version above the frontier adds a dot to the session, so only this many keys may return one. */
    private static final int MAX_OPTIONAL_VERSIONS = 32;

    /** The request and the reply for each key carry the round's context. This bounds the dots of all pending requests. */
    private static final int MAX_IN_FLIGHT_DOTS = ClientEngine.MAX_MULTI_GET_KEYS * Limits.MAX_WRITE_DOTS;

    private final Dispatcher dispatcher;
    private final SessionState session;
    private final Context initialContext;
    private final List<Key> keys;
    private final LongConsumer memoryListener;
    private final Callback<List<ReadResult>> callback;
    private final long deadlineMicros;

    /** The result for each key, or null where it must be read. */
    private final Reply.@Nullable Value[] replies;
    /** For each key, the result that its next read replaces. */
    private final Reply.@Nullable Value[] invalidReplies;
    /** For each key, {@link ReadValidity#originsKnownUntil()}. */
    private final long[] originsKnownUntil;

    /** The reads of the current round that were sent to a node. */
    private final List<KeyRead> startedReads = new ArrayList<>();

    private Context roundContext = Context.EMPTY;
    private Context united = Context.EMPTY;
    private long resultBytes;
    private int roundCount;
    private int nextIndex;
    private int pendingCount;
    private boolean startingReads;
    private boolean failed;
    private boolean usedNode;

    MultiGet(
            Dispatcher dispatcher,
            SessionState session,
            List<Key> keys,
            LongConsumer memoryListener,
            Callback<List<ReadResult>> callback) {
        this.dispatcher = dispatcher;
        this.session = session;
        this.keys = List.copyOf(keys);
        this.memoryListener = memoryListener;
        this.callback = callback;
        initialContext = session.getContext();
        deadlineMicros = dispatcher.host.getMonotonicMicros() + dispatcher.config.timeoutMicros();
        replies = new Reply.Value[keys.size()];
        invalidReplies = new Reply.Value[keys.size()];
        originsKnownUntil = new long[keys.size()];
    }

    /** @param taskStarter runs the compaction of a context that is too long to send for all keys at once */
    void startRead(Consumer<PolledTask> taskStarter) {
        int maxDotCount = MAX_IN_FLIGHT_DOTS / keys.size();
        if (initialContext.getDotCount() <= maxDotCount) {
            startRound(initialContext);
        } else {
            taskStarter.accept(new InitialCompaction(
                    dispatcher,
                    initialContext,
                    keys.get(0),
                    Limits.MAX_WRITE_DOTS,
                    dispatcher.config.timeoutMicros() / 4,
                    this::startRound));
        }
    }

    private void startRound(Context context) {
        roundCount++;
        startedReads.clear();
        roundContext = context;
        // Every reply covers the context of its request, without the dots and stamps that the node has replaced.
        united = Context.EMPTY;
        nextIndex = 0;
        advanceRound();
    }

    private void advanceRound() {
        if (startingReads) {
            return; // The cache or a local replica has answered within startReads.
        }
        startingReads = true;
        try {
            if (nextIndex < replies.length) {
                startReads();
            }
        } finally {
            startingReads = false;
        }
        if (pendingCount == 0 && !failed) {
            finishRound();
        }
    }

    private void startReads() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        if (nextIndex > 0 && nowMicros >= deadlineMicros) {
            failRead(new Failure(
                    ErrorCode.TIMEOUT,
                    String.format(
                            Locale.ROOT,
                            "requested only %d of %d keys within the timeout, because the session has %d explicit dependencies",
                            nextIndex,
                            replies.length,
                            roundContext.getDotCount())));
        }
        Request.ReadMode mode = roundCount == 1 ? Request.ReadMode.SNAPSHOT_FIRST : Request.ReadMode.SNAPSHOT_REPEAT;
        while (nextIndex < replies.length
                && !failed
                && pendingCount * roundContext.getDotCount() < MAX_IN_FLIGHT_DOTS) {
            int index = nextIndex++;
            if (replies[index] == null) {
                pendingCount++;
                new KeyRead(index, roundContext, mode).startRead(nowMicros);
            }
        }
    }

    private void finishRound() {
        var results = new ArrayList<ReadResult>(replies.length);
        for (int index = 0; index < replies.length; index++) {
            Reply.Value reply = Objects.requireNonNull(replies[index]);
            long keyLocator = keys.get(index).getLocator();
            if (new ReadValidity(reply.context(), reply.validUntil(), originsKnownUntil[index], reply.cappedValidity())
                    .holdsForKey(united, keyLocator)) {
                results.add(new ReadResult(keys.get(index), reply.version(), reply.value(), reply.expiry()));
            } else {
                resultBytes -= reply.getValueSize();
                invalidReplies[index] = reply;
                replies[index] = null;
            }
        }
        if (results.size() == replies.length) {
            session.applyRead(initialContext, united, session.isStable() ? uniteInherited() : null);
            if (!usedNode) {
                dispatcher.recordCacheHit();
            }
            releaseResults();
            callback.handleSuccess(results);
        } else if (roundCount < MAX_ROUND_COUNT && united.getDotCount() <= Limits.MAX_CONTEXT_DOTS) {
            startRound(united);
        } else {
            failRead(new Failure(
                    ErrorCode.SNAPSHOT_CONTENDED,
                    String.format(
                            Locale.ROOT,
                            "found no consistent snapshot of %d keys in %d rounds",
                            replies.length,
                            roundCount)));
        }
    }

    private void failRead(Failure failure) {
        if (!failed) {
            failed = true;
            startedReads.forEach(Operation::cancelOperation);
            releaseResults();
            callback.handleFailure(failure);
        }
    }

    /** An attempt that is still in flight keeps this object reachable. */
    private void releaseResults() {
        startedReads.clear();
        Arrays.fill(replies, null);
        Arrays.fill(invalidReplies, null);
    }

    private static long countBytes(Reply.@Nullable Value reply) {
        return reply == null ? 0 : (long) reply.getValueSize() + reply.context().getByteCount();
    }

    private Context uniteInherited() {
        Context inherited = Context.EMPTY;
        for (Reply.Value reply : replies) {
            Context resultPast = Objects.requireNonNull(reply).inherited();
            inherited = inherited.uniteWith(resultPast == null ? reply.context() : resultPast);
        }
        return inherited;
    }

    private final class KeyRead extends Operation {
        private final int index;
        private final Context context;
        private final Request.ReadMode mode;

        KeyRead(int index, Context context, Request.ReadMode mode) {
            super(MultiGet.this.dispatcher, keys.get(index));
            quota = dispatcher.partQuota;
            this.index = index;
            this.context = context;
            this.mode = mode;
        }

        void startRead(long nowMicros) {
            Reply.Value cached = roundCount == 1 ? dispatcher.cache.findReply(key, context, isStable(), false) : null;
            if (cached == null) {
                usedNode = true;
                startedReads.add(this);
                startOperation(nowMicros, MultiGet.this.deadlineMicros);
            } else if (admitResult(cached, nowMicros)) {
                addResult(cached);
            }
        }

        private boolean isStable() {
            return session.isStable() || index >= MAX_OPTIONAL_VERSIONS;
        }

        @Override
        Request createRequest(long id, boolean lastResort, long nowMicros) {
            return new Request.Get(id, key, context, mode, lastResort, isStable());
        }

        @Override
        boolean sharesCallWith(Operation other) {
            return other instanceof KeyRead read && read.getMultiGet().equals(MultiGet.this);
        }

        private MultiGet getMultiGet() {
            return MultiGet.this;
        }

        @Override
        Context getReadContext() {
            return context;
        }

        @Override
        SessionState getSession() {
            return session;
        }

        @Override
        void completeOperation(Reply reply) {
            dispatcher.cache.recordRead(this, (Reply.Value) reply);
            addResult((Reply.Value) reply);
        }

        /** Keeps the dots that {@link ReadValidity} tests for this key. {@link #uniteInherited} needs all of a stable session's. */
        private Reply.Value removeUnrelatedDots(Reply.Value reply) {
            return session.isStable() || reply.context().getDotCount() == 0
                    ? reply
                    : reply.withContexts(
                            reply.context()
                                    .removeDotsIf(dot -> !dot.isShardDot() && !dot.matchesLocator(key.getLocator())),
                            null);
        }

        private void addResult(Reply.Value reply) {
            Reply.Value value = removeUnrelatedDots(reply);
            resultBytes += value.getValueSize();
            if (resultBytes > ClientEngine.MAX_MULTI_GET_BYTES) {
                reportFailure(
                        ErrorCode.FRAME_TOO_LARGE,
                        String.format(
                                Locale.ROOT,
                                "the values of the multi-get exceed %d bytes",
                                ClientEngine.MAX_MULTI_GET_BYTES));
                return;
            }
            Reply.Value previous = invalidReplies[index];
            try {
                memoryListener.accept(countBytes(value) - countBytes(previous));
            } catch (InvalidInputException e) {
                reportFailure(e.getCode(), String.valueOf(e.getMessage()));
                return;
            }
            if (previous != null
                    && previous.context().getEpoch() < value.context().getEpoch()) {
                originsKnownUntil[index] = Math.max(originsKnownUntil[index], previous.validUntil());
            }
            invalidReplies[index] = null;
            replies[index] = value;
            united = united.uniteWith(reply.context());
            pendingCount--;
            advanceRound();
        }

        @Override
        void reportFailure(ErrorCode code, String message) {
            failRead(new Failure(code, message));
        }
    }
}
