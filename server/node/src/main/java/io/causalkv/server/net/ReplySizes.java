package io.causalkv.server.net;

import io.causalkv.core.wire.Reply;

/** Estimates the buffer space of a reply before it is encoded. */
public final class ReplySizes {
    private ReplySizes() {}

    /** Returns the size of the values in the reply to a read or a transaction, and 0 for other replies. */
    public static long countPayloadBytes(Reply reply) {
        if (reply instanceof Reply.Value value) {
            return value.value() == null ? 0 : value.value().length;
        }
        if (reply instanceof Reply.Transacted transacted) {
            return transacted.outcome().countBytes();
        }
        if (reply instanceof Reply.ShardResult result) {
            return result.countPayloadBytes();
        }
        if (reply instanceof Reply.SnapshotPage snapshot) {
            return countPayloadBytes(snapshot.page());
        }
        long byteCount = 0;
        if (reply instanceof Reply.Page page) {
            for (Reply.Item item : page.items()) {
                byteCount += item.sortKey().length + item.value().length;
            }
        }
        return byteCount;
    }
}
