package io.causalkv.protocol.merge;

import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Addresses the requests of one run to the sources of a shard.
 *
 * @param sourceNames those of the members, and then those of the other sources
 * @param allowsOutdatedSources whether the operator accepts the values of {@link KeyMerge#findOutdatedSource}
 */
record SourceGroup(
        List<Integer> shardIds, long runId, List<String> sourceNames, int memberCount, boolean allowsOutdatedSources) {
    /** Omits the sources for which {@code operationByIndex} gives null. */
    Round<SortedMap<Integer, MergeReply>> sendRequests(IntFunction<MergeRequest.@Nullable Operation> operationByIndex) {
        var requests = new TreeMap<Integer, MergeRequest>();
        for (int index = 0; index < sourceNames.size(); index++) {
            MergeRequest.Operation operation = operationByIndex.apply(index);
            if (operation != null) {
                requests.put(index, new MergeRequest(shardIds, runId, operation));
            }
        }
        return new Round<>(requests, replies -> replies);
    }

    /** The result is the worst status among the members' replies. */
    Round<MergeReply.Status> changeMembers(IntFunction<MergeRequest.@Nullable Operation> operationByIndex) {
        return sendRequests(index -> index < memberCount ? operationByIndex.apply(index) : null)
                .mapResult(replies -> replies.values().stream()
                        .map(MergeReply.Status.class::cast)
                        .max(Comparator.naturalOrder())
                        .orElseThrow());
    }

    Round<List<SourceState>> fetchStates(MergeRequest.Operation operation) {
        return sendRequests(_ -> operation)
                .mapResult(replies -> replies.values().stream()
                        .map(reply -> ((MergeReply.State) reply).state())
                        .toList());
    }
}
