package io.causalkv.protocol.read;

import io.causalkv.core.Limits;
import io.causalkv.core.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The replies to the gets of one page of a change feed, which arrive in any order and are taken in the order of their keys. It
 * shortens the page instead of keeping more than the page or the node has room for.
 */
final class FeedReplyBuffer {
    /** The bytes that all unfinished pages of a node hold. */
    static final class Budget {
        private final long maxBytes;
        private long byteCount;

        Budget(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        long getByteCount() {
            return byteCount;
        }
    }

    private final Budget budget;
    private final int maxPageBytes;
    private final @Nullable Reply[] replies;
    private int endIndex;
    private long byteCount;

    FeedReplyBuffer(Budget budget, int keyCount, int maxPageBytes) {
        this.budget = budget;
        this.maxPageBytes = maxPageBytes;
        replies = new Reply[keyCount];
        endIndex = keyCount;
    }

    /** Returns the number of keys that the page can still have. It is positive unless the page is empty or closed. */
    int getEndIndex() {
        return endIndex;
    }

    @Nullable
    Reply findReply(int index) {
        return index < endIndex ? replies[index] : null;
    }

    void addReply(int index, Reply reply) {
        if (index >= endIndex) {
            return;
        }
        replies[index] = reply;
        chargeBytes(countBytes(reply));
        while (endIndex > 1 && byteCount - countBytes(replies[endIndex - 1]) >= maxPageBytes) {
            removeLast();
        }
        if (budget.byteCount > budget.maxBytes) {
            // The page then ends with the replies that it has, or waits for its first and holds nothing.
            int arrivedCount = 0;
            while (arrivedCount < endIndex && replies[arrivedCount] != null) {
                arrivedCount++;
            }
            while (endIndex > Math.max(1, arrivedCount)) {
                removeLast();
            }
        }
    }

    /** Releases all replies, and ignores later ones. */
    void close() {
        while (endIndex > 0) {
            removeLast();
        }
    }

    private void removeLast() {
        chargeBytes(-countBytes(replies[--endIndex]));
        replies[endIndex] = null;
    }

    private void chargeBytes(long addedBytes) {
        byteCount += addedBytes;
        budget.byteCount += addedBytes;
    }

    private static long countBytes(@Nullable Reply reply) {
        return reply instanceof Reply.Value value ? Limits.computeItemBytes(0, value.getValueSize()) : 0;
    }
}
