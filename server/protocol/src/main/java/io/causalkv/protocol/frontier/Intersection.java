package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.NodeStates;
import io.causalkv.protocol.message.ReplicaLag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Intersects the limits of reports. */
final class Intersection {
    private Intersection() {}

    /** Returns what the nodes of all {@code parts} hold, with {@link #mergeCaps merged caps}; null if there is no part. */
    static @Nullable Holdings intersectHoldings(
            List<Holdings> parts, long windowMicros, Context requestedLimits, NodeSet laggards) {
        long timestamp = Long.MAX_VALUE;
        var caps = new ArrayList<Cap>();
        var lags = new ArrayList<ReplicaLag>();
        NodeSet reporting = NodeSet.EMPTY;
        NodeSet stopped = NodeSet.EMPTY;
        boolean busy = false;
        Context hiddenLimits = Context.EMPTY;
        for (Holdings part : parts) {
            if (part.limits().getTimestamp() > 0) {
                timestamp = Math.min(timestamp, part.limits().getTimestamp());
            }
            caps.addAll(part.limits().getCaps());
            lags.addAll(part.lags());
            reporting = reporting.uniteWith(part.nodes().reporting());
            stopped = stopped.uniteWith(part.nodes().stopped());
            busy |= part.nodes().busy();
            hiddenLimits = hiddenLimits.uniteWith(part.nodes().hiddenLimits());
        }
        return parts.isEmpty()
                ? null
                : new Holdings(
                        new NodeStates(reporting, stopped, busy, hiddenLimits),
                        timestamp == Long.MAX_VALUE
                                ? Context.EMPTY
                                : mergeCaps(timestamp, caps, windowMicros, requestedLimits, laggards),
                        lags);
    }

    /** Merges all caps but those of {@code laggards}, which rise with their streams and would keep the timestamp at their pace. */
    static Context mergeCaps(
            long timestamp, List<Cap> caps, long windowMicros, Context requestedLimits, NodeSet laggards) {
        if (laggards.isEmpty()) {
            return mergeCaps(timestamp, caps, windowMicros, requestedLimits);
        }
        List<Cap> otherCaps = caps.stream()
                .map(cap -> new Cap(cap.position(), cap.origins().subtract(laggards)))
                .toList();
        Context merged = mergeCaps(timestamp, otherCaps, windowMicros, requestedLimits);
        var allCaps = new ArrayList<>(merged.getCaps());
        caps.forEach(cap -> allCaps.add(new Cap(cap.position(), cap.origins().intersectWith(laggards))));
        return Context.of(0, merged.getTimestamp(), allCaps);
    }

    /**
     * Returns the limits with each that is within {@code windowMicros} of a lower cap lowered to it, so that origins that
     * fail together share one cap in every token. That includes the timestamp: an origin that is capped later must not get
     * a cap below a limit that sessions already have. No limit is lowered below its value in {@code requestedLimits}, which hidden writes need.
     */
    static Context mergeCaps(long timestamp, List<Cap> caps, long windowMicros, Context requestedLimits) {
        var grantedCaps = new ArrayList<>(requestedLimits.getCaps());
        var shared = new ArrayList<Cap>();
        for (Cap cap : Context.of(0, timestamp, caps).getCaps()) {
            shared.add(new Cap(lowerLimit(cap.position(), shared, windowMicros), cap.origins()));
            if (requestedLimits.exceedsCap(cap)) {
                grantedCaps.add(new Cap(
                        0,
                        NodeSet.of(cap.origins().stream()
                                .filter(origin -> requestedLimits.getLimit(origin) > cap.position())
                                .toArray())));
            }
        }
        return Context.of(0, lowerLimit(timestamp, shared, windowMicros), shared)
                .uniteWith(Context.of(0, Math.min(timestamp, requestedLimits.getTimestamp()), grantedCaps));
    }

    /**
     * Gives each id that no node has the higher limit of the nodes before and after it. A token encodes runs of ids, so the ids of replaced nodes would otherwise divide the cap of a failed site.
     */
    static Context capUnusedIds(Context limits, ClusterMap map) {
        if (limits.getCapCount() == 0) {
            return limits;
        }
        var unusedIdsByLimit = new TreeMap<Long, BitSet>();
        NodeSet cappedIds = limits.getCappedOrigins();
        int previousId = cappedIds.findNext(0, true);
        for (int id = previousId; id >= 0; previousId = id, id = cappedIds.findNext(id + 1, true)) {
            if (id > previousId + 1
                    && IntStream.range(previousId + 1, id).allMatch(between -> map.findNode(between) == null)) {
                long limit = Math.max(limits.getLimit(previousId), limits.getLimit(id));
                unusedIdsByLimit.computeIfAbsent(limit, _ -> new BitSet()).set(previousId + 1, id);
            }
        }
        var caps = new ArrayList<>(limits.getCaps());
        unusedIdsByLimit.forEach((limit, ids) -> caps.add(new Cap(limit, NodeSet.copyOf(ids))));
        return Context.of(0, limits.getTimestamp(), caps);
    }

    private static long lowerLimit(long limit, List<Cap> lowerCaps, long windowMicros) {
        return !lowerCaps.isEmpty() && limit - lowerCaps.getLast().position() <= windowMicros
                ? lowerCaps.getLast().position()
                : limit;
    }
}
