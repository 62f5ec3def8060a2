package io.causalkv.protocol.state;

import io.causalkv.core.Locator;
import io.causalkv.protocol.message.PeerMessage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The partitions that have changed above a replica's watermarks, as far as witnesses have listed them. Immutable. */
public final class MissedChanges {
    public static final MissedChanges NONE = new MissedChanges(List.of(), Map.of(), new LongOpenHashSet());

    private final List<Long> listIds;
    private final Map<Integer, Long> endByOrigin;
    private final LongOpenHashSet partitions;

    private MissedChanges(List<Long> listIds, Map<Integer, Long> endByOrigin, LongOpenHashSet partitions) {
        this.listIds = listIds;
        this.endByOrigin = endByOrigin;
        this.partitions = partitions;
    }

    /** Returns the lists that have been added or skipped. */
    public List<Long> getListIds() {
        return listIds;
    }

    public MissedChanges addList(PeerMessage.ChangeList list) {
        var unitedEnds = new HashMap<>(endByOrigin);
        list.ranges().forEach(range -> unitedEnds.merge(range.origin(), range.end(), Math::max));
        LongOpenHashSet unitedPartitions = partitions.clone();
        unitedPartitions.addAll(list.partitions());
        return new MissedChanges(skipList(list.listId()).listIds, unitedEnds, unitedPartitions);
    }

    public MissedChanges skipList(long listId) {
        return new MissedChanges(
                Stream.concat(listIds.stream(), Stream.of(listId)).toList(), endByOrigin, partitions);
    }

    /** Returns the position up to which every missed write of {@code origin} is listed, or 0. */
    long getEnd(int origin) {
        return endByOrigin.isEmpty() ? 0 : endByOrigin.getOrDefault(origin, 0L);
    }

    boolean containsLocator(long locator) {
        return partitions.contains(Locator.toPartition(locator));
    }
}
