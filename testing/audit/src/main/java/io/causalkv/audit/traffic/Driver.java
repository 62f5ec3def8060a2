package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session at one site, through one protocol. It starts with no causal past. */
interface Driver extends AutoCloseable {
    /**
     * What the client was told.
     *
     * @param error null after a success
     */
    record Response(List<Item> items, @Nullable String error) {
        static final Response EMPTY = new Response(List.of(), null);

        static Response createFailure(List<Item> requests, Item.Outcome outcome, @Nullable String error) {
            return new Response(
                    requests.stream()
                            .map(item -> item.withOutcome(outcome, null))
                            .toList(),
                    String.valueOf(error));
        }
    }

    Operation.Protocol getProtocol();

    /** Returns whether one request can read, or write, all of {@code requests}. */
    boolean supportsRequest(Operation.Kind kind, List<Item> requests);

    Response readItems(List<Item> requests);

    /** Scans the partition of {@code requests}, which are all of its keys in order. */
    Response scanPartition(List<Item> requests);

    Response writeItems(List<Item> requests);

    Response importToken(String token);

    /** Returns the token as of the last response. It sends nothing. */
    String exportToken();

    @Override
    void close();
}
