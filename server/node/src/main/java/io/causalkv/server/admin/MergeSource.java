package io.causalkv.server.admin;

import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import java.util.concurrent.CompletableFuture;

/** A node or a backup, as the operator's command reaches it. */
public interface MergeSource {
    /** Returns the name for messages to the operator. */
    String getName();

    /** The result fails if the source does not answer. */
    CompletableFuture<MergeReply> sendRequest(MergeRequest request);
}
