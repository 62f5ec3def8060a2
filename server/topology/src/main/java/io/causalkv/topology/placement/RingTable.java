package io.causalkv.topology.placement;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Site;
import io.causalkv.topology.placement.HashRanges.Range;
import io.causalkv.topology.placement.HashRanges.RingId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rings of a map, by keyspace and home. Also answers for keyspaces and homes that the map does not have yet. */
final class RingTable {
    private final List<Site> sites;
    private final Map<RingId, Ring> rings = new HashMap<>();

    RingTable(ClusterMap map) {
        sites = map.getSites();
        map.getRings().forEach(ring -> rings.put(new RingId(ring.keyspaceTag(), ring.homeTag()), ring));
    }

    static Range getRange(List<Ring.Slice> slices, int index) {
        int end = index + 1 < slices.size() ? slices.get(index + 1).startHash() : Locator.PARTITION_HASH_COUNT;
        return new Range(slices.get(index).startHash(), end);
    }

    boolean isNewHome(Site home) {
        return home.id() >= sites.size();
    }

    /** Returns the slices for a home. A new home has no keys, and starts with the slices of the nearest other. */
    List<Ring.Slice> getSlices(Keyspace keyspace, Site home) {
        Site source = isNewHome(home)
                ? sites.stream()
                        .min(Comparator.comparing(site -> home.roundTripMicros().get(site.id())))
                        .orElseThrow()
                : home;
        return getSlices(keyspace, Locator.computeTag(source.name()));
    }

    /** Returns the slices for a home tag. The keys of a new keyspace are where the default rings put them. */
    List<Ring.Slice> getSlices(Keyspace keyspace, int homeTag) {
        Ring defaultRing = Objects.requireNonNull(rings.get(new RingId(Keyspace.DEFAULT_TAG, homeTag)));
        return rings.getOrDefault(new RingId(keyspace.getTag(), homeTag), defaultRing)
                .slices();
    }
}
