package io.causalkv.cli;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.change.ChangePlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of each kind of change. {@link TopologyChangeCommand} plans and runs them. */
final class TopologyEditCommands {
    private TopologyEditCommands() {}

    /** A change that adds nodes. */
    abstract static class AddingCommand extends TopologyChangeCommand {
        @Mixin
        NewNodeOptions newNodes;

        @Mixin
        private NewNodeLauncher launcher;

        @Override
        final void startNewNodes(TopologySession session, List<Node> nodes) throws IOException {
            if (launcher.isEnabled()) {
                launcher.launchNodes(session.followChange(false).map(), nodes);
            }
        }

        @Override
        final void addEdits(ChangePlanner planner, ClusterMap map) {
            launcher.checkOptions(getLocalCluster() != null);
            newNodes.allocateWith(getLocalCluster(), addresses -> addEdits(planner, map, addresses));
        }

        abstract void addEdits(ChangePlanner planner, ClusterMap map, AddressAllocator addresses);
    }

    @Command(
            name = "add-node",
            description = "Add a node to each given site. It takes an equal share of the site's keys.")
    static final class AddNode extends AddingCommand {
        @Parameters(paramLabel = "SITE", arity = "1..*", description = "Repeat a site to add several nodes to it.")
        private List<String> sites;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map, AddressAllocator addresses) {
            sites.forEach(site -> planner.addNode(site, addresses));
        }
    }

    @Command(
            name = "add-spare",
            description = "Add a node without data to each given site. It replaces the next one that dies there.")
    static final class AddSpare extends AddingCommand {
        @Parameters(paramLabel = "SITE", arity = "1..*", description = "Repeat a site to add several spares to it.")
        private List<String> sites;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map, AddressAllocator addresses) {
            sites.forEach(site -> planner.addSpare(site, addresses));
        }
    }

    @Command(
            name = "set-auto-replace",
            description = "Set the silence after which a node is replaced without an operator.")
    static final class SetAutoReplace extends TopologyChangeCommand {
        private static final Pattern TIMEOUT_SYNTAX = Pattern.compile("[0-9]{1,5}[smh]");
        /** Exceeds the time that a process takes to restart. */
        private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

        @Parameters(paramLabel = "TIMEOUT", description = "Such as 90s, 30m or 4h, or off. A new cluster has 30m.")
        private String timeoutText;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            planner.setReplacementTimeout(
                    timeoutText.equals("off") ? ReplacementPolicy.DISABLED : parseTimeoutSeconds());
        }

        private int parseTimeoutSeconds() {
            Duration timeout =
                    TIMEOUT_SYNTAX.matcher(timeoutText).matches() ? Duration.parse("PT" + timeoutText) : Duration.ZERO;
            if (timeout.compareTo(MIN_TIMEOUT) < 0) {
                throw new IllegalArgumentException("'" + timeoutText + "' is neither off nor a timeout of at least "
                        + MIN_TIMEOUT.toSeconds() + "s, such as 90s, 30m or 4h");
            }
            return Math.toIntExact(timeout.toSeconds());
        }
    }

    @Command(name = "set-copy-rate", description = "Limit what each node receives for rebuilds, moves and repairs.")
    static final class SetCopyRate extends TopologyChangeCommand {
        @Parameters(
                paramLabel = "MB_PER_SECOND",
                description = "Of compressed bytes, from 1 to 100000. A new cluster has 250.")
        private int megabytesPerSecond;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            planner.setCopyRate(megabytesPerSecond);
        }
    }

    @Command(name = "grow", description = "Add nodes to every site that is not drained.")
    static final class Grow extends AddingCommand {
        @Option(names = "--nodes-per-site", required = true, paramLabel = "N", description = "The resulting number.")
        private int nodesPerSite;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map, AddressAllocator addresses) {
            planner.growSites(nodesPerSite, addresses);
        }
    }

    @Command(
            name = "replace-node",
            description =
                    "Move all replicas of each node, live or dead, to a new one, or without --address to a spare.")
    static final class ReplaceNode extends AddingCommand {
        @Parameters(paramLabel = "SITE/INDEX", arity = "1..*")
        private List<String> nodes;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map, AddressAllocator addresses) {
            for (String name : nodes) {
                int nodeId = selectNode(map, name);
                List<Integer> spareIds = planner.listSpareIds(nodeId);
                if (spareIds.isEmpty() || newNodes.hasAddress(map.getSiteOf(nodeId))) {
                    planner.replaceNode(nodeId, addresses);
                } else {
                    planner.replaceWithSpare(nodeId, spareIds.getFirst());
                }
            }
        }
    }

    @Command(name = "remove-node", description = "Remove nodes, live or dead. The rest of each site takes their keys.")
    static final class RemoveNode extends TopologyChangeCommand {
        @Parameters(paramLabel = "SITE/INDEX", arity = "1..*")
        private List<String> nodes;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            nodes.forEach(name -> planner.removeNode(selectNode(map, name)));
        }
    }

    @Command(name = "drain-site", description = "Move all replicas of a site to other sites, and remove its nodes.")
    static final class DrainSite extends TopologyChangeCommand {
        @Parameters(paramLabel = "SITE")
        private String site;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            planner.drainSite(site);
            selectSite(map, site);
        }
    }

    @Command(name = "set-group", description = "Create, redefine or delete a failure group.")
    static final class SetGroup extends TopologyChangeCommand {
        @Parameters(index = "0", paramLabel = "GROUP")
        private String group;

        @Parameters(index = "1..*", paramLabel = "SITE", description = "All of its sites; none deletes the group.")
        private List<String> sites = List.of();

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            planner.setFailureGroup(group, sites);
        }
    }

    @Command(
            name = "set-keyspace",
            description = "Create a keyspace, or change its replica count, regions or change feed.")
    static final class SetKeyspace extends TopologyChangeCommand {
        @Parameters(paramLabel = "KEYSPACE", description = "'' stands for the keyspaces that are not listed.")
        private String keyspace;

        @Option(names = "--replicas", paramLabel = "N", description = "3 or 4. Default: unchanged.")
        private @Nullable Integer replicaCount;

        @Option(
                names = "--allow-unlisted",
                negatable = true,
                description = "For '': accept writes to unlisted keyspaces although a listed one has fewer regions.")
        private @Nullable Boolean allowsUnlisted;

        @Option(
                names = "--change-feed-hours",
                paramLabel = "N",
                description = "How far a cursor of its change feed may lag, or 0 for no feed. Default: unchanged.")
        private @Nullable Integer feedHours;

        @ArgGroup
        private @Nullable RegionChoice regionChoice;

        private static final class RegionChoice {
            @Option(names = "--regions", split = ",", paramLabel = "REGION", description = "Keep replicas only there.")
            private List<String> regions = List.of();

            @Option(names = "--any-region", description = "Remove the restriction to regions.")
            private boolean anyRegion;
        }

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            Keyspace current = planner.getTopology().getKeyspace(keyspace);
            List<String> regions = current.regions();
            if (regionChoice != null) {
                regions = regionChoice.anyRegion ? List.of() : regionChoice.regions;
            }
            if (feedHours != null && (feedHours < 0 || feedHours > FeedRetention.MAX_HOURS)) {
                throw new IllegalArgumentException(
                        "--change-feed-hours=" + feedHours + " is outside [0, " + FeedRetention.MAX_HOURS + "]");
            }
            planner.setKeyspace(new Keyspace(
                    keyspace,
                    Objects.requireNonNullElse(replicaCount, current.replicaCount()),
                    regions,
                    Objects.requireNonNullElse(allowsUnlisted, keyspace.isEmpty() && current.allowsUnlisted()),
                    feedHours == null
                            ? TaggedFields.EMPTY
                            : FeedRetention.createSettings((long) feedHours * FeedRetention.SECONDS_PER_HOUR)));
        }
    }

    @Command(
            name = "apply",
            description = "Adopt a topology file: add its new sites, and take its groups and keyspaces.")
    static final class Apply extends AddingCommand {
        @Parameters(paramLabel = "FILE")
        private Path file;

        @Option(
                names = "--nodes-per-site",
                paramLabel = "N",
                description = "Nodes at each new site. Default: as many as the smallest site has.")
        private @Nullable Integer nodesPerSite;

        @Override
        void addEdits(ChangePlanner planner, ClusterMap map, AddressAllocator addresses) {
            Topology topology = TopologyReader.readFile(file);
            int minNodeCount = map.getNodes().stream().collect(Collectors.groupingBy(Node::siteId)).values().stream()
                    .mapToInt(List::size)
                    .min()
                    .orElseThrow();
            planner.applyTopology(topology, Objects.requireNonNullElse(nodesPerSite, minNodeCount), addresses);
        }
    }

    @Command(name = "rebalance", description = "Make each site's share of replicas proportional to its nodes.")
    static final class Rebalance extends TopologyChangeCommand {
        @Override
        void addEdits(ChangePlanner planner, ClusterMap map) {
            planner.rebalanceSites();
        }
    }
}
