package io.causalkv.protocol.merge;

import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Requests that the host sends in parallel, and the function that it then calls once with all replies.
 *
 * @param requestsBySourceIndex may be empty
 */
public record Round<T>(
        SortedMap<Integer, MergeRequest> requestsBySourceIndex,
        Function<SortedMap<Integer, MergeReply>, T> replyHandler) {
    static <T> Round<T> createEmpty(T result) {
        return new Round<>(new TreeMap<>(), _ -> result);
    }

    <R> Round<R> mapResult(Function<T, R> mapper) {
        return new Round<>(requestsBySourceIndex, replyHandler.andThen(mapper));
    }
}
