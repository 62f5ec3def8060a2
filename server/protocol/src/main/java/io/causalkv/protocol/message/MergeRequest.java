package io.causalkv.protocol.message;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.Row;
import java.util.List;

/**
 * A request of an operator's merge to one of its sources.
 *
 * @param shardIds the shard, and then its ancestors, of which a node with an older map has only some
 * @param runId names the {@link Open} to which later operations refer
 */
public record MergeRequest(List<Integer> shardIds, long runId, Operation operation) {
    /** All but {@link Describe}, {@link Open} and {@link Close} can get {@link MergeReply.Status#OUTDATED}. */
    public sealed interface Operation {}

    /** Asks for {@link MergeReply.State}. */
    public record Describe() implements Operation {}

    /** Begins a run over {@code ranges}, which ends any other of the shard. The reply is the state at that instant. */
    public record Open(LocatorRanges ranges) implements Operation {}

    /** Asks for the next {@link MergeReply.Page}. */
    public record Read() implements Operation {}

    /** Makes a member store {@code rows}. It first adopts {@code gaps} and {@code frontier}. */
    public record Fill(List<Row> rows, Context frontier, List<GapTable.OriginGaps> gaps) implements Operation {}

    /** Makes a member log that its disk takes part in the acceptance at {@code timeMicros}. */
    public record Prepare(long timeMicros) implements Operation {}

    /**
     * Accepts the loss. Every member must have confirmed the {@link Prepare} of {@code timeMicros}.
     *
     * @param filledParts the member's missing rows from before any source was opened, which are now complete
     * @param lostRanges the partitions that may have lost an acknowledged write
     */
    public record Commit(long timeMicros, List<MissingRows> filledParts, LocatorRanges lostRanges)
            implements Operation {}

    /** Ends the run. */
    public record Close() implements Operation {}
}
