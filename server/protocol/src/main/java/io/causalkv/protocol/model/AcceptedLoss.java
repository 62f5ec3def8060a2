package io.causalkv.protocol.model;

import io.causalkv.core.map.LocatorRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An operator has given up the writes to {@code ranges}, up to the cluster time {@code timeMicros}, that no source had. */
public record AcceptedLoss(long timeMicros, LocatorRanges ranges) {
    /** Returns what an acceptance at {@code timeMicros}, or none if that is 0, may have given up if its ranges are unknown. */
    public static List<AcceptedLoss> listForWholeShard(long timeMicros) {
        return timeMicros == 0 ? List.of() : List.of(new AcceptedLoss(timeMicros, LocatorRanges.FULL));
    }

    /** Returns the losses of both lists in ascending order, each without the ranges that a later one has. */
    static List<AcceptedLoss> uniteLists(List<AcceptedLoss> first, List<AcceptedLoss> second) {
        if (second.isEmpty() || second.equals(first)) {
            return first;
        }
        var rangesByTime = new TreeMap<Long, LocatorRanges>();
        Stream.concat(first.stream(), second.stream())
                .forEach(loss -> rangesByTime.merge(loss.timeMicros, loss.ranges, LocatorRanges::uniteWith));
        var united = new ArrayList<AcceptedLoss>();
        LocatorRanges laterRanges = LocatorRanges.EMPTY;
        for (Map.Entry<Long, LocatorRanges> entry : rangesByTime.descendingMap().entrySet()) {
            LocatorRanges remaining = entry.getValue().subtractRanges(laterRanges);
            if (!remaining.isEmpty()) {
                united.addFirst(new AcceptedLoss(entry.getKey(), remaining));
            }
            laterRanges = laterRanges.uniteWith(remaining);
        }
        return List.copyOf(united);
    }
}
