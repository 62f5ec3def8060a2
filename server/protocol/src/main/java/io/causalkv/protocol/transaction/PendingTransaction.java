package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.read.PartitionLoader;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.request.RequestWeight;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that this node runs as the leader and has not answered yet. */
final class PendingTransaction {
    private final Request.Transact request;
    private final Consumer<Reply> onReply;
    private final long byteCount;
    private final long deadlineMicros;

    /** It grows while the transaction searches for a live field. */
    private ReadScope scope;

    private boolean searchesFields;

    /** Whether the last round's read set was the whole partition, because no live field was found. */
    private boolean provesAbsence;

    /** The revision of its first evaluation, or 0. */
    private long startMicros;

    /** It is not evaluated before the frontier has reached this timestamp. */
    private long awaitedExpiry;

    /** What it has added to {@link TransactionEnvironment#replyBytes}. */
    private long replyBytes;

    /** Why the last cycle left it out. */
    private @Nullable Refusal delayCause;
    /** The frontier's timestamp when {@link #delayCause} was set. */
    private long delayFrontierTimestamp;
    /** How many cycles have left it out, and how many more skip it, so that a long wait causes few evaluations. */
    private int delayCount;

    private int skipCount;

    private @Nullable UnseenWrites unseenWrites;
    /** The proposed decisions with its writes that a later leader could publish. */
    private int openDecisionCount;

    /** The refusal that it gets once those decisions are replaced. */
    private @Nullable Refusal deferredRefusal;

    PendingTransaction(Request.Transact request, Consumer<Reply> onReply, long deadlineMicros) {
        this.request = request;
        this.onReply = onReply;
        this.deadlineMicros = deadlineMicros;
        scope = ReadScope.of(request.transaction());
        byteCount = (long) RequestWeight.computeWeight(request) * RequestWeight.UNIT_BYTES;
    }

    Request.Transact getRequest() {
        return request;
    }

    ReadScope getScope() {
        return scope;
    }

    boolean searchesFields() {
        return searchesFields;
    }

    /** Makes {@code loader} load what the transaction reads, until {@link #releaseRows}. */
    void retainRows(PartitionLoader loader) {
        loader.retainRows(scope);
        if (searchesFields) {
            loader.retainSearch();
        }
    }

    void releaseRows(PartitionLoader loader) {
        loader.releaseRows(scope);
        if (searchesFields) {
            loader.releaseSearch();
        }
    }

    /** Starts the search for a live field, unless it has started, and adds {@code key} to the scope. */
    void extendScope(PartitionLoader loader, Key key) {
        if (!scope.containsKey(key)) {
            scope = scope.addKey(key);
            loader.retainRows(new ReadScope(List.of(key), false));
        }
        if (!searchesFields) {
            searchesFields = true;
            loader.retainSearch();
        }
        // C5: no round has reported the unseen writes of that key.
        unseenWrites = null;
    }

    boolean provesAbsence() {
        return provesAbsence;
    }

    void setProvesAbsence(boolean newValue) {
        provesAbsence = newValue;
    }

    /** Returns the {@code revision} of the first call. */
    long recordStartTime(long revision) {
        startMicros = startMicros == 0 ? revision : startMicros;
        return startMicros;
    }

    void setAwaitedExpiry(long expiry) {
        awaitedExpiry = expiry;
    }

    /** Returns by how much the size of its reply has changed. */
    long replaceReplyBytes(long newByteCount) {
        long addedBytes = newByteCount - replyBytes;
        replyBytes = newByteCount;
        return addedBytes;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the monotonic time after which it no longer waits for a cycle. */
    long getDeadlineMicros() {
        return deadlineMicros;
    }

    @Nullable
    Refusal getDelayCause() {
        return delayCause;
    }

    void setDelayCause(@Nullable Refusal cause, Context frontier) {
        delayCause = cause;
        delayFrontierTimestamp = frontier.getTimestamp();
        skipCount = cause == null ? 0 : delayCount++;
    }

    /** Returns whether the current cycle should not evaluate it again. An advance of {@code frontier} ends every delay but an expiry's. */
    boolean skipCycle(Context frontier) {
        return frontier.getTimestamp() < awaitedExpiry
                || (delayCause != null
                        && delayFrontierTimestamp == frontier.getTimestamp()
                        && (delayCause.code() == ErrorCode.TOO_MANY_DEPENDENCIES || skipCount-- > 0));
    }

    /** Returns what the voters of its first round have reported, or null before that. */
    @Nullable
    UnseenWrites getUnseenWrites() {
        return unseenWrites;
    }

    void setUnseenWrites(@Nullable UnseenWrites reported) {
        unseenWrites = reported;
    }

    void addOpenDecisions(int count) {
        openDecisionCount += count;
    }

    boolean mayTakeEffect() {
        return openDecisionCount > 0 && !request.transaction().isReadOnly();
    }

    @Nullable
    Refusal getDeferredRefusal() {
        return deferredRefusal;
    }

    void setDeferredRefusal(Refusal refusal) {
        deferredRefusal = refusal;
    }

    void sendReply(Reply reply) {
        onReply.accept(reply);
    }
}
