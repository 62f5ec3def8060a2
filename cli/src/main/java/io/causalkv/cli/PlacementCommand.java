package io.causalkv.cli;

import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.NodeAllocator;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.placement.PlacementReport;
import io.causalkv.topology.placement.PlacementReport.GroupPair;
import io.causalkv.topology.placement.PlacementReport.HomePlacement;
import io.causalkv.topology.placement.PlacementReport.SiteLoad;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "placement",
        description =
                "Show the replica sets of a topology, their balance, and what survives each pair of failure groups.")
final class PlacementCommand implements Callable<Integer> {
    @Mixin
    private TopologyOptions topologyOptions;

    @Mixin
    private OutputOptions output;

    @Option(names = "--nodes", paramLabel = "N", description = "Divide N nodes among the sites by their load.")
    private @Nullable Integer nodeCount;

    @Override
    public Integer call() {
        Topology topology = TopologyReader.readFile(topologyOptions.getTopologyFile());
        int nodesPerSite = topologyOptions.getNodesPerSite();
        if (nodeCount != null && nodesPerSite != 1) {
            throw new IllegalArgumentException("--nodes and --nodes-per-site exclude each other");
        }
        PlacementReport report = PlacementReport.createReport(
                nodeCount == null
                        ? Placement.createMap(topology, nodesPerSite, 1, AddressAllocator.NONE)
                        : NodeAllocator.allocateNodes(topology, nodeCount));
        output.printResult(report, () -> formatReport(report));
        return ExitStatus.SUCCESS;
    }

    static String formatReport(PlacementReport report) {
        return String.format(
                Locale.ROOT,
                "%d sites, %d nodes, %d replica sets\n%s\n\n%s\n%s\n%s",
                report.siteCount(),
                report.nodeCount(),
                report.shardCount(),
                formatBalance(report.balance()),
                formatSites(report.sites()),
                formatHomes(report.homes()),
                formatGroupPairs(report.groupPairs()));
    }

    static String formatBalance(PlacementReport.Balance balance) {
        return String.format(
                Locale.ROOT,
                "Per node: %.2f to %.2f times the mean load, at most %d replica sets and %d peers",
                balance.minLoad(),
                balance.maxLoad(),
                balance.maxShardCount(),
                balance.maxPeerCount());
    }

    static String formatPercent(double share) {
        return String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }

    private static String formatSites(List<SiteLoad> sites) {
        var table = new TextTable("SITE", "NODES", "READS PER NODE", "IN ITS WORST OUTAGE", "GROUPS DOWN");
        sites.forEach(site -> table.addRow(
                site.site(),
                site.nodeCount(),
                String.format(Locale.ROOT, "%.2f", site.readLoad()),
                String.format(Locale.ROOT, "%.2f", site.outageReadLoad()),
                String.join(" + ", site.worstGroups())));
        return table.toString();
    }

    /** Prints one table for each set of keyspaces that are placed alike. */
    private static String formatHomes(List<HomePlacement> homes) {
        Map<String, TextTable> tablesByKeyspace = new LinkedHashMap<>();
        for (HomePlacement home : homes) {
            tablesByKeyspace
                    .computeIfAbsent(home.keyspace(), _ -> new TextTable("HOME", "SITES", "WRITE ROUND TRIP"))
                    .addRow(home.home(), String.join(" ", home.sites()), Math.round(home.writeRoundTripMs()) + " ms");
        }
        Map<String, String> keyspacesByTable = new LinkedHashMap<>();
        tablesByKeyspace.forEach((keyspace, table) ->
                keyspacesByTable.merge(table.toString(), keyspace, (first, second) -> first + ", " + second));
        return keyspacesByTable.entrySet().stream()
                .map(entry -> "Keyspaces: " + entry.getValue() + "\n" + entry.getKey())
                .collect(Collectors.joining("\n"));
    }

    private static String formatGroupPairs(List<GroupPair> pairs) {
        var table = new TextTable("GROUPS DOWN", "READABLE", "WRITABLE", "WRITABLE IN THE WORST KEYSPACE");
        pairs.stream()
                .sorted(Comparator.comparingDouble(GroupPair::writable))
                .forEach(pair -> table.addRow(
                        String.join(" + ", pair.groups()),
                        formatPercent(pair.readable()),
                        formatPercent(pair.writable()),
                        formatPercent(pair.keyspaces().values().stream()
                                .mapToDouble(shares -> shares.writable())
                                .min()
                                .orElseThrow())));
        return table.toString();
    }
}
