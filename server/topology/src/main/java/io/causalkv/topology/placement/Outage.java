package io.causalkv.topology.placement;

import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * Two failure groups that are down together.
 *
 * @param downSet a bit mask of their site ids
 */
record Outage(List<String> groups, long downSet) {
    static List<Outage> listOutages(Topology topology) {
        SortedMap<String, List<Site>> groups = topology.getFailureGroups();
        List<Outage> outages = new ArrayList<>();
        groups.forEach((firstName, firstSites) -> groups.tailMap(firstName).forEach((secondName, secondSites) -> {
            if (!firstName.equals(secondName)) {
                outages.add(new Outage(
                        List.of(firstName, secondName),
                        SiteSelector.toSet(firstSites) | SiteSelector.toSet(secondSites)));
            }
        }));
        return outages;
    }

    boolean isDown(int siteId) {
        return SiteSelector.containsSite(downSet, siteId);
    }
}
