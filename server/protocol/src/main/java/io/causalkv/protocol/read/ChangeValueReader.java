package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the keys of a page of a change feed as stable gets of the consumer's session, and replies. The page ends early at a key
 * that is refused, at its limit of bytes, or on a slow disk before the client would send the request to another replica.
 */
final class ChangeValueReader {
    private static final int MIN_CONCURRENT_READS = 4;
    private static final int MAX_CONCURRENT_READS = 64;

    /** A page starts reads for this fraction of the failure timeout. */
    private static final int TIMEOUT_DIVISOR = 4;

    private final LocalNode node;
    private final long deadlineMicros;
    private final GetService gets;
    private final Request.ReadChanges request;
    private final ChangedKeyLister.KeyPage page;
    private final Consumer<Reply> onReply;
    private final boolean isCopy;

    private final FeedReplyBuffer replies;
    private final List<Reply.Change> changes = new ArrayList<>();

    private Context context;
    private int startedCount;
    private int takenCount;
    private long byteCount;
    private boolean advancing;
    private boolean finished;

    /** The reply covers {@code context}. */
    ChangeValueReader(
            LocalNode node,
            GetService gets,
            FeedReplyBuffer.Budget budget,
            Request.ReadChanges request,
            ChangedKeyLister.KeyPage page,
            Context context,
            Consumer<Reply> onReply) {
        this.node = node;
        deadlineMicros = node.getMonotonicMicros() + node.getTimeoutMicros() / TIMEOUT_DIVISOR;
        this.gets = gets;
        this.request = request;
        this.page = page;
        this.context = context;
        this.onReply = onReply;
        ShardCursor cursor = request.cursor();
        isCopy = cursor != null && cursor.scan() != null && cursor.scan().isCopy();
        replies = new FeedReplyBuffer(budget, page.keys().size(), request.maxBytes());
    }

    /** A get that the cache answers calls this method again, and that call returns at once. */
    void advanceReads() {
        if (advancing) {
            return;
        }
        advancing = true;
        while (!finished) {
            Reply reply = replies.findReply(takenCount);
            int endIndex = replies.getEndIndex();
            boolean isLate = startedCount > 0 && node.getMonotonicMicros() >= deadlineMicros;
            if (takenCount >= Math.min(endIndex, isLate ? startedCount : endIndex) || byteCount >= request.maxBytes()) {
                finishPage();
            } else if (reply != null) {
                takeReply(reply);
            } else if (!isLate && startedCount < Math.min(endIndex, takenCount + computeWindow())) {
                startRead(startedCount++);
            } else {
                break;
            }
        }
        advancing = false;
    }

    /** Returns about as many keys as still fit the page, judged by the sizes so far. A few sizes prove little. */
    private int computeWindow() {
        long fittingCount = (request.maxBytes() - byteCount) * takenCount / Math.max(1, byteCount);
        return Math.min(
                Math.clamp(Math.min(fittingCount, 4L * takenCount), MIN_CONCURRENT_READS, MAX_CONCURRENT_READS),
                node.config().maxPendingReads());
    }

    private void startRead(int index) {
        Key key = page.keys().get(index).key();
        gets.handleGet(
                new Request.Get(
                        request.id(), key, request.context(), Request.ReadMode.LATEST, request.lastResort(), true),
                reply -> {
                    replies.addReply(index, reply);
                    advanceReads();
                });
    }

    private void takeReply(Reply reply) {
        if (reply instanceof Reply.Value value) {
            Key key = page.keys().get(takenCount++).key();
            context = context.uniteWith(value.context());
            if (!isCopy || value.value() != null) {
                changes.add(new Reply.Change(key, value.version(), value.value(), value.expiry()));
                byteCount += Limits.computeItemBytes(key.getEncoded().length, value.getValueSize());
            }
        } else if (takenCount == 0) {
            finished = true;
            replies.close();
            onReply.accept(reply);
        } else {
            finishPage();
        }
    }

    private void finishPage() {
        finished = true;
        replies.close();
        boolean isComplete = takenCount == page.keys().size();
        ShardCursor cursor = isComplete
                ? page.cursor()
                : page.keys().get(takenCount).precedingCursor().get();
        // The gets in flight still refer to this reader.
        List<Reply.Change> delivered = List.copyOf(changes);
        changes.clear();
        onReply.accept(new Reply.Changes(request.id(), context, delivered, cursor, isComplete && page.isCaughtUp(), 0));
    }
}
