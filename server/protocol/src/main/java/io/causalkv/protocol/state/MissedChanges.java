package io.causalkv.protocol.state;

import io.causalkv.core.context.Dot;
import io.causalkv.protocol.message.PeerMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The writes above a replica's watermarks, as far as witnesses have listed them. Immutable. */
public final class MissedChanges {
    public static final MissedChanges NONE =
            new MissedChanges(Map.of(), Map.of(), Map.of(), ListedDots.EMPTY, ListedDots.EMPTY);

    private final Map<Long, Boolean> addedByListId;

    /** A slow node gets several copies of a list. Its dots are only ever appended, so a copy adds those after this count. */
    private final Map<Long, Integer> dotCountByListId;

    private final Map<Integer, Long> endByOrigin;
    private final ListedDots undecidedDots;
    private final ListedDots dots;

    private MissedChanges(
            Map<Long, Boolean> addedByListId,
            Map<Long, Integer> dotCountByListId,
            Map<Integer, Long> endByOrigin,
            ListedDots undecidedDots,
            ListedDots dots) {
        this.addedByListId = addedByListId;
        this.dotCountByListId = dotCountByListId;
        this.endByOrigin = endByOrigin;
        this.undecidedDots = undecidedDots;
        this.dots = dots;
    }

    public boolean isEmpty() {
        return addedByListId.isEmpty();
    }

    /** Returns the lists that have been added, or skipped since the last addition. */
    public List<Long> getListIds() {
        return addedByListId.keySet().stream().sorted().toList();
    }

    /** Forgets the skipped lists, because one of them may continue {@code list}. */
    public MissedChanges addList(PeerMessage.ChangeList list) {
        var added = new HashMap<>(addedByListId);
        added.values().removeIf(isAdded -> !isAdded);
        added.put(list.listId(), true);
        int knownCount = Math.min(
                dotCountByListId.getOrDefault(list.listId(), 0), list.dots().size());
        var dotCounts = new HashMap<>(dotCountByListId);
        dotCounts.merge(list.listId(), list.dots().size(), Math::max);
        var unitedEnds = new HashMap<>(endByOrigin);
        list.ranges().forEach(range -> unitedEnds.merge(range.origin(), range.end(), Math::max));
        return new MissedChanges(
                added,
                dotCounts,
                unitedEnds,
                undecidedDots.addDots(list.undecidedDots()),
                dots.addDots(list.dots().subList(knownCount, list.dots().size())));
    }

    public MissedChanges skipList(long listId) {
        var added = new HashMap<>(addedByListId);
        added.putIfAbsent(listId, false);
        return new MissedChanges(added, dotCountByListId, endByOrigin, undecidedDots, dots);
    }

    /** Makes the undecided writes count for every context, and not only for those whose limits cover them. */
    public MissedChanges requireUndecidedWrites() {
        return new MissedChanges(
                addedByListId,
                dotCountByListId,
                endByOrigin,
                ListedDots.EMPTY,
                dots.addDots(
                        undecidedDots.listDots().stream().map(Dot::removeDigest).toList()));
    }

    /** Returns the writes whose decision the sender of a list lacked. */
    public ListedDots getUndecidedDots() {
        return undecidedDots;
    }

    /** Returns the other listed writes. The replica may hold some of them. */
    public ListedDots getDots() {
        return dots;
    }

    /** Returns the position up to which every missed write of {@code origin} is listed, or 0. */
    public long getEnd(int origin) {
        return endByOrigin.isEmpty() ? 0 : endByOrigin.getOrDefault(origin, 0L);
    }
}
