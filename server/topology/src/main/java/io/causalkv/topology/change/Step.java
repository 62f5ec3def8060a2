package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.placement.PlacementReport;
import java.util.List;
import java.util.Locale;

/** What to do next in a change. */
public sealed interface Step {
    /** Commit {@code map}, whose epoch is one above the current one, and then hand it to some nodes. */
    record Install(ClusterMap map) implements Step {}

    /** Ask again with newer reports. {@code reasons} has one element for each unfinished shard, or else for each removal that waits for a lease grantor. */
    record Wait(List<Reason> reasons) implements Step {}

    /** The current map is the target. */
    record Complete() implements Step {}

    /** A shard, or with {@link #NO_SHARD} a node's removal, waits for {@code condition} at the node {@code nodeId}. */
    record Reason(int shardId, int nodeId, Condition condition) {
        public static final int NO_SHARD = -1;

        public String describeReason(ClusterMap map) {
            String node = map.findNode(nodeId) == null ? "a removed node" : PlacementReport.formatNode(map, nodeId);
            return String.format(
                    Locale.ROOT,
                    "%s waits for %s (id %d) %s",
                    shardId == NO_SHARD ? "the removal" : "shard " + shardId,
                    node,
                    nodeId,
                    condition.description);
        }
    }

    /** What a shard can wait for. Those that may need an operator come first. */
    enum Condition {
        FORCE("to be removed by force, since acknowledged writes may be lost"),
        REPORT("to be started or reachable"),
        COPY("to copy the shard"),
        STREAM_START("to start its stream"),
        SEAL("to receive the end of a departing member's stream"),
        HANDOVER("to receive the writes that a departing member holds"),
        CHECKPOINT("to write a checkpoint"),
        MAP("to receive the current map"),
        COPY_SLOT("to finish its other copies");

        private final String description;

        Condition(String description) {
            this.description = description;
        }
    }
}
