package io.causalkv.client.engine;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds that a bound site is cut off from the others, about half a second before its nodes report that they are
 * isolated. It sends nothing until a link falls silent; then it pings one node of each independent site that is in use.
 */
final class PartitionDetector {
    private static final long SUSPECT_MICROS = 50_000;
    private static final long CUT_OFF_MICROS = 300_000;

    /** With fewer silent sites, their failure is as likely as a partition. */
    private static final int MIN_SITE_COUNT = 3;

    private PartitionDetector() {}

    static boolean isCutOff(Dispatcher dispatcher, Site boundSite, long nowMicros) {
        List<NodeLink> links = dispatcher.links.getLinks();
        // Nodes that are known to be down are always silent, and say nothing about the bound site.
        Predicate<NodeLink> isWitness =
                link -> link.clientSiteId == boundSite.id() && dispatcher.view.isLive(link.node.id());
        if (links.stream().noneMatch(link -> link.getSilenceMicros() >= SUSPECT_MICROS && isWitness.test(link))) {
            return false;
        }
        ClusterMap map = dispatcher.getMap();
        var witnesses = new LinkedHashMap<Integer, NodeLink>();
        links.stream()
                .filter(isWitness)
                // Hedges open new links during a partition, and waiting for each would delay the rebind.
                .filter(link -> link.isReady() || isLost(link))
                .forEach(link ->
                        witnesses.merge(link.node.siteId(), link, (first, second) -> isLost(first) ? second : first));
        witnesses.keySet().removeIf(siteId -> !map.getSites().get(siteId).isIndependentOf(boundSite));
        witnesses.values().forEach(link -> link.refreshState(nowMicros));
        return witnesses.size() >= MIN_SITE_COUNT && witnesses.values().stream().allMatch(PartitionDetector::isLost);
    }

    private static boolean isLost(NodeLink link) {
        return link.getSilenceMicros() >= CUT_OFF_MICROS || !link.isUsable();
    }
}
