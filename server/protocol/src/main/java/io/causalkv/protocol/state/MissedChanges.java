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
            new MissedChanges(List.of(), Map.of(), List.of(), new Long2ObjectOpenHashMap<>());

    private final List<Long> listIds;
    private final Map<Integer, Long> endByOrigin;
    private final List<Dot> undecidedDots;
    private final Long2ObjectOpenHashMap<List<Dot>> dotsByPartition;

    private MissedChanges(
            List<Long> listIds,
            Map<Integer, Long> endByOrigin,
            List<Dot> undecidedDots,
            Long2ObjectOpenHashMap<List<Dot>> dotsByPartition) {
        this.listIds = listIds;
        this.endByOrigin = endByOrigin;
        this.undecidedDots = undecidedDots;
        this.dotsByPartition = dotsByPartition;
    }

    /** Returns the lists that have been added or skipped. */
    public List<Long> getListIds() {
        return listIds;
    }

    public MissedChanges addList(PeerMessage.ChangeList list) {
        var unitedEnds = new HashMap<>(endByOrigin);
        list.ranges().forEach(range -> unitedEnds.merge(range.origin(), range.end(), Math::max));
        var unitedDots = new Long2ObjectOpenHashMap<List<Dot>>();
        Stream.concat(dotsByPartition.values().stream(), Stream.of(list.dots()))
                .flatMap(List::stream)
                .forEach(dot -> unitedDots
                        .computeIfAbsent(Locator.toPartition(dot.locator()), _ -> new ArrayList<>(1))
                        .add(dot));
        return new MissedChanges(
                skipList(list.listId()).listIds,
                unitedEnds,
                Stream.concat(undecidedDots.stream(), list.undecidedDots().stream())
                        .toList(),
                unitedDots);
    }

    public MissedChanges skipList(long listId) {
        return new MissedChanges(
                Stream.concat(listIds.stream(), Stream.of(listId)).toList(),
                endByOrigin,
                undecidedDots,
                dotsByPartition);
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
    long getEnd(int origin) {
        return endByOrigin.isEmpty() ? 0 : endByOrigin.getOrDefault(origin, 0L);
    }
}
