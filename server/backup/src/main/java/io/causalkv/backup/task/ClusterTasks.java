package io.causalkv.backup.task;

import static io.causalkv.topology.placement.PlacementReport.formatNode;

import io.causalkv.backup.Futures;
import io.causalkv.backup.repository.BackupJson;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.backup.BackupRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** A command's connections to the nodes of a cluster. Calls block. Thread-safe. */
public final class ClusterTasks implements AutoCloseable {
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(2);

    /** Receives the objects of a task that has no repository, each in consecutive pieces. */
    public interface ObjectReceiver {
        ObjectReceiver NONE = (name, _) -> {
            throw new IOException("a node has sent the unexpected object " + name);
        };

        void appendBytes(String name, byte[] bytes) throws IOException;
    }

    private final Function<Node, NodeConnection> connector;
    private final Map<Node, NodeConnection> connections = new ConcurrentHashMap<>();
    private volatile ClusterMap map;
    private int viewNodeIndex;

    /** {@code connector} opens connections with the admin right on all keyspaces. */
    public ClusterTasks(ClusterMap map, Function<Node, NodeConnection> connector) {
        this.map = map;
        this.connector = connector;
    }

    /** Returns the newest map that {@link #fetchView} has seen. */
    public ClusterMap getMap() {
        return map;
    }

    /** Returns the nodes that have, or are getting, a replica. */
    public List<Integer> listMemberIds() {
        return map.findParticipantIds().stream().boxed().toList();
    }

    /** Asks the nodes in turn, until one is available. */
    public synchronized BackupRun.ClusterView fetchView() throws IOException {
        String problem = "";
        for (int count = 0; count < map.getNodes().size(); count++, viewNodeIndex++) {
            Node node = map.getNodes().get(viewNodeIndex % map.getNodes().size());
            try {
                NodeConnection connection = getConnection(node);
                Reply.NodeState state = waitForReply(
                        node.id(), connection.fetchState().orTimeout(STATE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
                if (state.epoch() > map.getEpoch()) {
                    map = waitForReply(node.id(), connection.fetchMap());
                }
                if (state.available() && state.epoch() == map.getEpoch()) {
                    return new BackupRun.ClusterView(map, state.liveNodes(), state.timeMicros());
                }
            } catch (IOException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                problem = "; " + e.getMessage();
            }
        }
        throw new IOException("no node is serving" + problem);
    }

    /** Keeps the present map if no node is serving. */
    public void refreshMap() {
        try {
            fetchView();
        } catch (IOException _) {
            // The caller's own requests report that.
        }
    }

    public TaskResult runTask(int nodeId, TaskSpec spec, LongConsumer onRows) throws IOException {
        return runTask(nodeId, spec, onRows, ObjectReceiver.NONE);
    }

    /**
     * Runs a task to its end, and throws its exception if it fails. An interruption cancels it.
     *
     * @param onRows gets the number of rows that the task has handled since the last call
     */
    public TaskResult runTask(int nodeId, TaskSpec spec, LongConsumer onRows, ObjectReceiver receiver)
            throws IOException {
        Node node = map.findNode(nodeId);
        if (node == null) {
            throw new IOException("node " + nodeId + " has been removed");
        }
        NodeConnection connection = getConnection(node);
        long taskId = ThreadLocalRandom.current().nextLong();
        long rowCount = 0;
        try {
            for (var request = new TaskRequest(taskId, spec, false); ; request = new TaskRequest(taskId, null, false)) {
                var reply = TaskStatus.Reply.fromBytes(waitForReply(nodeId, sendRequest(connection, request)));
                TaskStatus status = reply.status();
                onRows.accept(status.rowCount() - rowCount);
                rowCount = status.rowCount();
                if (status.objectName() != null) {
                    receiver.appendBytes(status.objectName(), reply.objectBytes());
                } else if (status.failure() != null) {
                    status.failure().throwException(describeNode(nodeId));
                } else if (status.result() != null) {
                    return status.result();
                }
            }
        } catch (IOException | RuntimeException e) {
            var _ = sendRequest(connection, new TaskRequest(taskId, null, true));
            throw e;
        }
    }

    @Override
    public void close() {
        connections.values().forEach(NodeConnection::close);
    }

    private static CompletableFuture<byte[]> sendRequest(NodeConnection connection, TaskRequest request) {
        return connection.runAdminCommand(TaskRequest.COMMAND, BackupJson.encodeMessage(request));
    }

    /** A refusal of the user stays a {@link CausalKvException}, which no caller retries. */
    private <T> T waitForReply(int nodeId, CompletableFuture<T> reply) throws IOException {
        try {
            return Futures.waitForResult(reply);
        } catch (CausalKvException e) {
            if (e.getCode() == ErrorCode.FORBIDDEN || e.getCode() == ErrorCode.UNAUTHENTICATED) {
                throw e;
            }
            throw new IOException(describeNode(nodeId) + ": " + e.getMessage(), e);
        }
    }

    private String describeNode(int nodeId) {
        return map.findNode(nodeId) == null ? "node " + nodeId : formatNode(map, nodeId);
    }

    private NodeConnection getConnection(Node node) {
        return connections.compute(node, (_, open) -> open == null || open.isClosed() ? connector.apply(node) : open);
    }
}
