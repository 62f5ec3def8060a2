package io.causalkv.cli;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.monitoring.ClusterStatus;
import io.causalkv.monitoring.ClusterStatus.GroupStatus;
import io.causalkv.monitoring.ClusterStatus.ProblemNode;
import io.causalkv.monitoring.ClusterStatus.ProblemShard;
import io.causalkv.monitoring.ClusterStatus.SiteStatus;
import io.causalkv.monitoring.NodeState;
import io.causalkv.monitoring.NodeSummary.CatchUp;
import io.causalkv.monitoring.NodeSummary.Load;
import io.causalkv.server.admin.Json;
import io.causalkv.topology.placement.Availability;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Show the sites by failure group, the share of keys that can be served, slow nodes and the busiest keys.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--check",
            description =
                    "Exit with status 1 unless every node, shard, site session and voter is serving, no node is slow, and no removed node awaits"
                            + " 'topology confirm-stopped'.")
    private boolean check;

    @Option(names = "--all-nodes", description = "List every node, not only the 12 that are slowest or lag most.")
    private boolean allNodes;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        try (NodeConnection node = SeedSelector.connectToBestSeed(connection)) {
            byte[] json = node.runAdminCommand(
                            allNodes ? ClusterStatus.ALL_NODES_COMMAND : ClusterStatus.COMMAND, new byte[0])
                    .join();
            ClusterStatus status = Json.decode(json, ClusterStatus.class);
            output.printResult(status, () -> formatStatus(status));
            return check && status.health() != ClusterStatus.Health.UP ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
        }
    }

    private static String formatStatus(ClusterStatus status) {
        return String.join(
                "\n",
                status.headline() + ".",
                status.explanation(),
                String.format(
                        Locale.ROOT,
                        "Cluster %s, map epoch %d, seen from %s.\n",
                        status.clusterId(),
                        status.epoch(),
                        status.observer()),
                formatSites(status),
                formatAvailability(status.availability()),
                (status.activity() == null ? "" : ActivityTables.formatActivity(status.activity()) + "\n")
                        + formatProblemShards(status)
                        + formatProblemNodes(status));
    }

    private static String formatSites(ClusterStatus status) {
        var table = new TextTable(
                "GROUP", "SITE", "REGION", "STATE", "SERVING", "REDIS", "REQUESTS/S", "REFUSALS/S", "LAG");
        for (GroupStatus group : status.failureGroups()) {
            status.sites().stream()
                    .filter(site -> group.sites().contains(site.name()))
                    .forEach(site -> addSiteRow(table, group.name(), site));
        }
        status.sites().stream()
                .filter(site -> site.failureGroups().isEmpty())
                .forEach(site -> addSiteRow(table, "-", site));
        return table.toString();
    }

    private static void addSiteRow(TextTable table, String group, SiteStatus site) {
        Load load = site.load();
        int nodeCount = site.nodeCounts().values().stream().reduce(0, Integer::sum);
        table.addRow(
                group,
                site.name(),
                site.region(),
                site.health(),
                site.nodeCounts().getOrDefault(NodeState.SERVING, 0) + "/" + nodeCount,
                site.redisSession() == null ? "-" : site.redisSession(),
                load == null ? "-" : load.requestsPerSecond(),
                load == null ? "-" : load.refusalsPerSecond(),
                load == null ? "-" : load.frontierLagMillis() + " ms");
    }

    private static String formatAvailability(Availability availability) {
        var table = new TextTable("KEYSPACE", "READABLE", "WRITABLE");
        availability
                .keyspaces()
                .forEach((name, shares) ->
                        table.addRow(name, formatShare(shares.readable()), formatShare(shares.writable())));
        table.addRow("(all)", formatShare(availability.readable()), formatShare(availability.writable()));
        return table.toString();
    }

    private static String formatProblemShards(ClusterStatus status) {
        if (status.problemShards().isEmpty()) {
            return "";
        }
        var table = new TextTable("SHARD", "STATE", "REPLICAS");
        for (ProblemShard shard : status.problemShards()) {
            table.addRow(
                    "shard " + shard.id(), shard.lost() ? "lost" : "unreadable", String.join(", ", shard.replicas()));
        }
        int omittedCount = status.problemShardCount() - status.problemShards().size();
        return table + (omittedCount > 0 ? "and " + omittedCount + " more\n" : "")
                + (status.problemShards().getFirst().lost()
                        ? "Restart the replicas of a lost shard with their volumes. If those are gone, see"
                                + " 'causalkv backup restore' and 'causalkv accept-loss'.\n"
                        : "")
                + "\n";
    }

    private static String formatProblemNodes(ClusterStatus status) {
        if (status.problemNodes().isEmpty()) {
            return "";
        }
        var table = new TextTable("NODE", "STATE", "CATCH-UP");
        for (ProblemNode node : status.problemNodes()) {
            CatchUp catchUp = node.catchUp();
            table.addRow(
                    node.name(),
                    node.state(),
                    catchUp == null
                            ? "-"
                            : String.format(
                                    Locale.ROOT,
                                    "%d of %d shards, %d rows in current transfers",
                                    catchUp.currentShardCount(),
                                    catchUp.shardCount(),
                                    catchUp.copiedRowCount()));
        }
        int omittedCount = status.problemNodeCount() - status.problemNodes().size();
        return table + (omittedCount > 0 ? String.format(Locale.ROOT, "and %d more", omittedCount) : "");
    }

    /** Rounds down, so that only a share of exactly 1 is shown as 100%. */
    private static String formatShare(double share) {
        return String.format(Locale.ROOT, "%.1f%%", Math.floor(share * 1000) / 10);
    }
}
