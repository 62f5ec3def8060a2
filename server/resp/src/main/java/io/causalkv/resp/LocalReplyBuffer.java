package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import java.util.ArrayDeque;

/**
 * The node's replies to its own engine that await delivery, at most one for each request in flight. No command has charged them
 * yet, and one event can answer thousands of parked gets, each with its own copy of a value.
 */
final class LocalReplyBuffer {
    private final ArrayDeque<Reply> replies = new ArrayDeque<>();
    private final long maxValueBytes;
    private long valueBytes;

    LocalReplyBuffer(long maxValueBytes) {
        this.maxValueBytes = maxValueBytes;
    }

    boolean isEmpty() {
        return replies.isEmpty();
    }

    /** While the buffer holds {@code maxValueBytes}, it replaces a get's value with OVERLOADED, which the engine retries. */
    void addReply(Reply reply) {
        int byteCount = countValueBytes(reply);
        if (byteCount > 0 && valueBytes >= maxValueBytes) {
            replies.add(new Reply.Failure(reply.id(), ErrorCode.OVERLOADED, "the node has no memory for the reply"));
        } else {
            valueBytes += byteCount;
            replies.add(reply);
        }
    }

    Reply removeReply() {
        Reply reply = replies.remove();
        valueBytes -= countValueBytes(reply);
        return reply;
    }

    private static int countValueBytes(Reply reply) {
        return reply instanceof Reply.Value value ? value.getValueSize() : 0;
    }
}
