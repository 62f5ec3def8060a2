package io.causalkv.audit.fault;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultTarget;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The sites and links that a list of faults leaves. A fault of one node counts as a fault of its site. */
final class SiteGraph {
    private final ClusterMap map;
    private final List<String> sites;
    private final Set<String> stoppedSites = new HashSet<>();
    private final Set<Set<String>> failedLinks = new HashSet<>();

    SiteGraph(ClusterMap map, List<Fault> faults) {
        this.map = map;
        sites = map.getSites().stream().map(Site::name).toList();
        for (Fault fault : faults) {
            List<String> targetSites = listSites(List.of(fault.target()));
            switch (fault.action()) {
                case KILL, PAUSE, POWER_LOSS, WIPE, DISK_STALL, DISK_FULL, DISK_FAILURE ->
                    stoppedSites.addAll(targetSites);
                case PARTITION, ONE_WAY_PARTITION ->
                    addFailedLinks(targetSites, fault.from().isEmpty() ? sites : listSites(fault.from()));
                case CLOCK_SKEW, DISK_ROLLBACK, SLOW_DISK, BANDWIDTH_LIMIT -> {}
            }
        }
    }

    Set<Set<String>> getFailedLinks() {
        return failedLinks;
    }

    /** Returns the sites outside the largest connected component. */
    Set<String> findDownSites() {
        List<String> largestComponent = sites.stream()
                .filter(site -> !stoppedSites.contains(site))
                .map(this::findComponent)
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return sites.stream().filter(site -> !largestComponent.contains(site)).collect(Collectors.toSet());
    }

    private List<String> findComponent(String firstSite) {
        List<String> component = new ArrayList<>(List.of(firstSite));
        for (int index = 0; index < component.size(); index++) {
            for (String site : sites) {
                if (!component.contains(site)
                        && !stoppedSites.contains(site)
                        && !failedLinks.contains(Set.of(component.get(index), site))) {
                    component.add(site);
                }
            }
        }
        return component;
    }

    private void addFailedLinks(List<String> targetSites, List<String> otherSites) {
        otherSites.stream()
                .filter(otherSite -> !targetSites.contains(otherSite))
                .forEach(otherSite -> targetSites.forEach(site -> failedLinks.add(Set.of(site, otherSite))));
    }

    private List<String> listSites(List<FaultTarget> targets) {
        return targets.stream()
                .flatMap(target -> target.findNodes(map).stream())
                .map(node -> map.getSiteOf(node.id()).name())
                .toList();
    }
}
