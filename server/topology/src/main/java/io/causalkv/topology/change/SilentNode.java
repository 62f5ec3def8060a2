package io.causalkv.topology.change;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node from which no other node hears, and what its automatic replacement waits for. */
public record SilentNode(int nodeId, String name, long silenceSeconds, Reason reason) {
    /** The administrative command with which a node lists, as JSON, the silent nodes that it observes. */
    public static final String COMMAND = "control.silent-nodes";

    /** Bounds the size of a status. */
    private static final int MAX_LISTED_COUNT = 24;

    /** Why the node is still in the cluster. */
    public enum Reason {
        IN_PROGRESS("its replacement is in progress"),
        TIMEOUT("it is replaced when the timeout has passed"),
        OUTAGE("no node is replaced during the outage of a site"),
        POSSIBLE_LOSS(
                "another replica of one of its shards is down or incomplete, so its replacement could lose writes"),
        UNVERIFIED_RESTART(
                "a peer has restarted from a disk that only this node can verify; start it, or run 'topology replace-node' if no machine was restored from an image"),
        LEASE_GRANTORS("its replacement waits for a majority of the lease grantors of a site's session"),
        NO_ROOM("its site has no spare or other nodes with enough free disk space for its replicas"),
        RECEIVER_DOWN("a node that would receive its replicas does not answer"),
        NOT_JOINED("it is a new node, which its change waits for; start it or remove it"),
        FORCED_CHANGE("its replacement waits for the end of a forced change"),
        CONTROL_PLANE("the control plane has not accepted its replacement, which needs a majority of the voters"),
        DISABLED("automatic replacement is off"),
        FEATURE_LEVEL("automatic replacement starts after 'topology upgrade'");

        private final String description;

        Reason(String description) {
            this.description = description;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns the longest observation of each node, for the nodes with the longest silence. */
    public static List<SilentNode> mergeObservations(Stream<SilentNode> observations) {
        Map<Integer, SilentNode> longestByNodeId = new LinkedHashMap<>();
        observations
                .sorted(Comparator.comparingLong(SilentNode::silenceSeconds)
                        .reversed()
                        .thenComparingInt(SilentNode::nodeId))
                .forEachOrdered(node -> longestByNodeId.putIfAbsent(node.nodeId, node));
        return longestByNodeId.values().stream().limit(MAX_LISTED_COUNT).toList();
    }

    /** Returns a sentence for each reason among {@code nodes}. */
    public static List<String> describeNodes(List<SilentNode> nodes) {
        return nodes.stream()
                .collect(Collectors.groupingBy(
                        SilentNode::reason,
                        TreeMap::new,
                        Collectors.mapping(SilentNode::formatSilence, Collectors.joining(", "))))
                .entrySet()
                .stream()
                .map(group -> "No message from %s: %s.".formatted(group.getValue(), group.getKey().description))
                .toList();
    }

    public SilentNode withReason(Reason newReason) {
        return new SilentNode(nodeId, name, silenceSeconds, newReason);
    }

    private String formatSilence() {
        return silenceSeconds == 0 ? name : name + " for " + silenceSeconds + " s";
    }
}
