package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.protocol.merge.MergeException;
import io.causalkv.protocol.message.MergeCodec;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A node as a source of a merge. Its connection is never opened again, so a restart of the node fails all later requests. */
public record NodeSource(String name, NodeConnection connection) implements MergeSource {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public CompletableFuture<MergeReply> sendRequest(MergeRequest request) {
        return connection
                .runAdminCommand(MergeCodec.COMMAND, MergeCodec.encodeRequest(request))
                .handle((result, failure) -> {
                    if (failure == null) {
                        return MergeCodec.decodeReply(result);
                    }
                    Throwable cause = failure instanceof CompletionException && failure.getCause() != null
                            ? failure.getCause()
                            : failure;
                    String message = String.valueOf(cause.getMessage());
                    throw new MergeException(
                            message.contains("unknown admin command")
                                    ? name + " runs an earlier release; upgrade that node"
                                    : name + " does not answer (" + message
                                            + "). Every member of a lost shard must run, with an empty"
                                            + " directory if its disk is gone, or be removed");
                });
    }
}
