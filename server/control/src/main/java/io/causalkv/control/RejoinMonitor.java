package io.causalkv.control;

import io.causalkv.control.ControlCommands.VoterStatus;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that has started with an empty disk unready until the Raft group is complete again. The node cannot know whether it was a
 * voter, and whoever replaces disks takes its readiness as the permission to wipe the next one. Thread-safe.
 */
final class RejoinMonitor implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A group without a leader cannot be repaired, and must not keep nodes that serve data unready. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(1);

    /** {@link Voters} selects the lowest id of a site that answers. Polling all nodes would be quadratic when many disks are lost. */
    private static final int POLLED_NODES_PER_SITE = 4;

    /** Its absence makes every start check the group, so that a restart cannot skip the check. */
    private static final String MARKER_FILE_NAME = "control-joined";

    private final NodeContext node;
    private final Path markerFile;
    private final BooleanSupplier hasRaftState;
    private final Thread thread = Thread.ofVirtual().name("causalkv-rejoin").unstarted(this::runChecks);
    private volatile boolean pending;

    RejoinMonitor(NodeContext node, BooleanSupplier hasRaftState) {
        this.node = node;
        this.hasRaftState = hasRaftState;
        markerFile = node.getConfig().dataDirectory().resolve(MARKER_FILE_NAME);
        pending = !Files.exists(markerFile) || (node.hasStartedWithoutMap() && !hasRaftState.getAsBoolean());
    }

    void startMonitoring() {
        if (pending) {
            thread.start();
        }
    }

    /** The control plane starts with the first change of the map. */
    boolean isRejoining() {
        ClusterMap map = node.getMap();
        return pending && map.getEpoch() > 0 && FeatureLevels.hasLevel6(map);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runChecks() {
        try (var poller = new NodePoller(node)) {
            // An available node has learned its peers' map.
            while (!node.queryProtocol(ProtocolNode::getDiagnostics).get().available()) {
                Thread.sleep(POLL_INTERVAL);
            }
            if (isRejoining() && !waitUntilGroupIsComplete(poller)) {
                LOGGER.warn(
                        "event=control_rejoin_timed_out detail=\"the control plane has no leader, or lacks a voter\"");
            } else {
                Files.write(markerFile, new byte[0]);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | IOException exception) {
            LOGGER.warn("event=control_rejoin_failed cause=\"{}\"", exception.toString());
        } finally {
            pending = false;
        }
    }

    private boolean waitUntilGroupIsComplete(NodePoller poller) throws InterruptedException {
        int nodeId = node.getConfig().nodeId();
        long startNanos = System.nanoTime();
        long answerNanos = startNanos;
        while (System.nanoTime() - answerNanos < LEADER_TIMEOUT.toNanos()
                && System.nanoTime() - startNanos < REPAIR_TIMEOUT.toNanos()) {
            // A voter gets new state only after its removal, so a later answer does not describe its earlier
            // membership.
            boolean hadState = hasRaftState.getAsBoolean();
            Collection<VoterStatus> statuses = poller.pollNodes(
                            listLikelyVoters(),
                            ControlCommands.CHECK_VOTERS,
                            json -> Json.decode(json, VoterStatus.class))
                    .values();
            for (VoterStatus status : statuses) {
                if (status.complete()
                        && (!status.voterIds().contains(nodeId)
                                || (hadState && status.upToDateIds().contains(nodeId)))) {
                    return true;
                }
                answerNanos = System.nanoTime();
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return false;
    }

    private List<Node> listLikelyVoters() {
        return node.getMap().getNodes().stream()
                .sorted(Comparator.comparingInt(Node::id))
                .collect(Collectors.groupingBy(Node::siteId))
                .values()
                .stream()
                .flatMap(siteNodes -> siteNodes.stream().limit(POLLED_NODES_PER_SITE))
                .toList();
    }
}
