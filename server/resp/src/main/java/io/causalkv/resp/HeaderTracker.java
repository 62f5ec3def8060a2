package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.PartitionHeader;
import java.util.ArrayList;
import java.util.List;

/** Finds the {@link PartitionHeader} of a hash among the results of a read. */
final class HeaderTracker {
    private PartitionHeader header = PartitionHeader.NONE;
    private boolean hasTimer;

    /** Records the reserved rows in {@code items}, and returns the other items. */
    List<ReadResult> extractReservedRows(List<ReadResult> items) {
        var others = new ArrayList<ReadResult>(items.size());
        for (ReadResult item : items) {
            if (PartitionHeader.isHeaderKey(item.key())) {
                header = PartitionHeader.decodeHeader(item.version(), item.value());
            } else if (PartitionHeader.isTimerKey(item.key())) {
                hasTimer = item.isFound();
            } else {
                others.add(item);
            }
        }
        return others;
    }

    boolean hasReservedRow() {
        return hasTimer || !header.equals(PartitionHeader.NONE);
    }

    /** Returns the header, with its expiry applied if the timer has expired. The read must have covered both rows. */
    PartitionHeader getHeader() {
        return hasTimer ? header : header.applyExpiry();
    }
}
