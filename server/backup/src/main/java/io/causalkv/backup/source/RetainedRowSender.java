package io.causalkv.backup.source;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.host.VersionStore.RowCursor;
import io.causalkv.protocol.message.GapTable;
import io.causalkv.protocol.message.ResidualLimits;
import io.causalkv.protocol.message.Row;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Writes the rows that a node has kept of one lost shard to the shard's members. The caller holds a purge hold. */
final class RetainedRowSender {
    private static final int BATCH_BYTES = 128 << 10;
    private static final int MAX_ATTEMPT_COUNT = 60;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final NodeContext node;
    private final LossExtent extent;
    private final List<Node> members;
    private final Function<Node, NodeConnection> connector;
    private int failureCount;

    RetainedRowSender(NodeContext node, ClusterMap map, LossExtent extent, Function<Node, NodeConnection> connector) {
        this.node = node;
        this.extent = extent;
        this.connector = connector;
        members = map.getShards().get(extent.shardId()).members().stream()
                .filter(Member::isActive)
                .map(member -> map.getNode(member.nodeId()))
                .toList();
    }

    /** Returns the number of rows that it has written. */
    long sendRows() throws IOException, InterruptedException {
        RowCursor cursor =
                AdminClient.awaitResult(node.queryProtocol(protocol -> protocol.openRowCursor(extent.shardId())));
        try {
            long rowCount = 0;
            for (List<Row> rows = readRows(cursor); !rows.isEmpty(); rows = readRows(cursor)) {
                // Below the horizon every member has the row or a newer one, or has purged the delete that followed it.
                List<Row> recentRows = rows.stream()
                        .filter(row -> row.version().timestamp() > extent.purgeHorizon())
                        .toList();
                if (!recentRows.isEmpty()) {
                    sendBatch(recentRows);
                }
                rowCount += recentRows.size();
            }
            return rowCount;
        } finally {
            node.getEventLoop().execute(cursor::close);
        }
    }

    private List<Row> readRows(RowCursor cursor) throws IOException {
        var rows = new CompletableFuture<List<Row>>();
        node.getEventLoop().execute(() -> cursor.readRows(BATCH_BYTES, rows::complete));
        return AdminClient.awaitResult(rows);
    }

    /** Moves on to the next member after each failure. */
    private void sendBatch(List<Row> rows) throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try (NodeConnection member = connector.apply(members.get(failureCount % members.size()))) {
                AdminClient.awaitResult(CompletableFuture.allOf(
                        rows.stream().map(row -> sendRow(member, row)).toArray(CompletableFuture<?>[]::new)));
                return;
            } catch (IOException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
                failureCount++;
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private static CompletableFuture<Reply.Done> sendRow(NodeConnection member, Row row) {
        // A request may list only positions below its version.
        Context dependencies = ResidualLimits.toContext(
                row.residualDots().stream()
                        .filter(dot -> dot.position() < row.version().timestamp())
                        .toList(),
                Context.EMPTY,
                GapTable.EMPTY.getUnverifiedLimits());
        return member.sendRequest(
                id -> new Request.Write(id, row.key(), row.value(), row.version(), dependencies), Reply.Done.class);
    }
}
