package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.request.RequestWeight;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that this node runs as the leader and has not answered yet. */
final class PendingTransaction {
    private final Request.Transact request;
    private final Consumer<Reply> onReply;
    private final ReadScope scope;
    private final long byteCount;
    private final long deadlineMicros;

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

    /** Returns whether the current cycle should not evaluate it again. It is always evaluated after {@code frontier} has advanced. */
    boolean skipCycle(Context frontier) {
        return delayCause != null
                && delayFrontierTimestamp == frontier.getTimestamp()
                && (delayCause.code() == ErrorCode.TOO_MANY_DEPENDENCIES || skipCount-- > 0);
    }

    /** Returns what the voters of its first round have reported, or null before that. */
    @Nullable
    UnseenWrites getUnseenWrites() {
        return unseenWrites;
    }

    void setUnseenWrites(UnseenWrites reported) {
        unseenWrites = reported;
    }

    void addOpenDecisions(int count) {
        openDecisionCount += count;
    }

    boolean mayTakeEffect() {
        return openDecisionCount > 0 && !request.transaction().isReadOnly();
    }

    void sendReply(Reply reply) {
        onReply.accept(reply);
    }
}
