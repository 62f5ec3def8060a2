package io.causalkv.protocol.state;

import io.causalkv.core.Locator;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.message.PeerMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The writes above a replica's watermarks, as far as witnesses have listed them. Immutable. */
public final class MissedChanges {
    public static final MissedChanges NONE =
            new MissedChanges(Map.of(), Map.of(), List.of(), new Long2ObjectOpenHashMap<>());

    private final Map<Long, Boolean> addedByListId;
    private final Map<Integer, Long> endByOrigin;
    private final List<Dot> undecidedDots;
    private final Long2ObjectOpenHashMap<List<Dot>> dotsByPartition;

    private MissedChanges(
            Map<Long, Boolean> addedByListId,
            Map<Integer, Long> endByOrigin,
            List<Dot> undecidedDots,
            Long2ObjectOpenHashMap<List<Dot>> dotsByPartition) {
        this.addedByListId = addedByListId;
        this.endByOrigin = endByOrigin;
        this.undecidedDots = undecidedDots;
        this.dotsByPartition = dotsByPartition;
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
        var unitedEnds = new HashMap<>(endByOrigin);
        list.ranges().forEach(range -> unitedEnds.merge(range.origin(), range.end(), Math::max));
        return new MissedChanges(
                added,
                unitedEnds,
                Stream.concat(undecidedDots.stream(), list.undecidedDots().stream())
                        .toList(),
                uniteDots(list.dots()));
    }

    public MissedChanges skipList(long listId) {
        var added = new HashMap<>(addedByListId);
        added.putIfAbsent(listId, false);
        return new MissedChanges(added, endByOrigin, undecidedDots, dotsByPartition);
    }

    /** Makes the undecided writes count for every context, and not only for those whose limits cover them. */
    public MissedChanges requireUndecidedWrites() {
        return new MissedChanges(
                addedByListId,
                endByOrigin,
                List.of(),
                uniteDots(undecidedDots.stream().map(Dot::removeDigest).toList()));
    }

    /** Returns the writes whose decision the sender of a list lacked. */
    public List<Dot> getUndecidedDots() {
        return undecidedDots;
    }

    /** Returns the other listed writes of the partition of {@code locator}. The replica may hold some of them. */
    public List<Dot> listDots(long locator) {
        return dotsByPartition.isEmpty()
                ? List.of()
                : dotsByPartition.getOrDefault(Locator.toPartition(locator), List.of());
    }

    /** Returns the position up to which every missed write of {@code origin} is listed, or 0. */
    public long getEnd(int origin) {
        return endByOrigin.isEmpty() ? 0 : endByOrigin.getOrDefault(origin, 0L);
    }

    private Long2ObjectOpenHashMap<List<Dot>> uniteDots(List<Dot> addedDots) {
        var united = new Long2ObjectOpenHashMap<List<Dot>>();
        Stream.concat(dotsByPartition.values().stream().flatMap(List::stream), addedDots.stream())
                .forEach(dot -> united.computeIfAbsent(Locator.toPartition(dot.locator()), _ -> new ArrayList<>(1))
                        .add(dot));
        return united;
    }
}
