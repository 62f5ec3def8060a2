package io.causalkv.protocol.message;

import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.SourceRow;
import java.util.List;

/** The reply to a {@link MergeRequest}. */
public sealed interface MergeReply {
    /** The description of the source. */
    record State(SourceState state) implements MergeReply {}

    /**
     * The next rows in key order. It is empty only at the end.
     *
     * @param gaps the source's whole gap table
     * @param isOutdated as {@link Status#OUTDATED}. The absence of a row then proves nothing
     */
    record Page(List<SourceRow> rows, List<GapTable.OriginGaps> gaps, boolean isOutdated) implements MergeReply {}

    /** The ordinal is the number in a message. */
    enum Status implements MergeReply {
        /** The change is durable. */
        DONE,
        /** The request must be repeated later. */
        BUSY,
        /** The source has restarted, found damage or changed its replica since the run began. */
        OUTDATED
    }
}
