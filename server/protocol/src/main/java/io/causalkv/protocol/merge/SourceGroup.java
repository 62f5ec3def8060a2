package io.causalkv.protocol.merge;

import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one run to the sources of a shard.
 *
 * @param sources the members, and then the other sources
 */
record SourceGroup(List<Integer> shardIds, long runId, List<MergeSource> sources, int memberCount) {
    /** Returns a reply for each index. It is DONE where {@code operationByIndex} gives null. */
    CompletableFuture<List<MergeReply>> sendRequests(IntFunction<MergeRequest.@Nullable Operation> operationByIndex) {
        var replies = new ArrayList<CompletableFuture<MergeReply>>();
        for (int index = 0; index < sources.size(); index++) {
            MergeRequest.Operation operation = operationByIndex.apply(index);
            replies.add(
                    operation == null
                            ? CompletableFuture.completedFuture(MergeReply.Status.DONE)
                            : sources.get(index).sendRequest(new MergeRequest(shardIds, runId, operation)));
        }
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> replies.stream().map(CompletableFuture::join).toList());
    }

    /** Returns the worst status among the members' replies. */
    CompletableFuture<MergeReply.Status> changeMembers(IntFunction<MergeRequest.@Nullable Operation> operationByIndex) {
        return sendRequests(index -> index < memberCount ? operationByIndex.apply(index) : null)
                .thenApply(replies -> replies.stream()
                        .map(MergeReply.Status.class::cast)
                        .max(Comparator.naturalOrder())
                        .orElseThrow());
    }

    CompletableFuture<List<SourceState>> fetchStates(MergeRequest.Operation operation) {
        return sendRequests(_ -> operation)
                .thenApply(replies -> replies.stream()
                        .map(reply -> ((MergeReply.State) reply).state())
                        .toList());
    }
}
