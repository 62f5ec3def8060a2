package io.causalkv.backup.source;

import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.ItemConsumer;
import io.causalkv.backup.source.SourceRequest.Operation;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.protocol.LossExtent;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The blocking client of one node's {@link io.causalkv.protocol.backup.BackupSource}, which documents the methods. */
public final class RemoteSource {
    private final String nodeName;
    private final NodeConnection connection;
    private final List<Integer> shardIds;
    private final long backupId = ThreadLocalRandom.current().nextLong();

    public RemoteSource(String nodeName, NodeConnection connection, List<Integer> shardIds) {
        this.nodeName = nodeName;
        this.connection = connection;
        this.shardIds = List.copyOf(shardIds);
    }

    public String getNodeName() {
        return nodeName;
    }

    public void open(int epoch) throws IOException {
        callNode(Operation.OPEN, epoch);
    }

    /** Does not wait. If it fails, so does the next blocking call. Thread-safe. */
    public void renewLease() {
        var _ = sendRequest(Operation.RENEW_LEASE, 0);
    }

    public void startPass() throws IOException {
        callNode(Operation.START_PASS, 0);
    }

    /** Reads the pass to its end. The node reads each page while {@code consumer} gets the previous one. */
    public void readPass(ItemConsumer consumer) throws IOException {
        List<Item> page = Item.decodeItems(waitForResult(sendRequest(Operation.READ_ITEMS, 0)));
        while (!page.isEmpty()) {
            CompletableFuture<byte[]> nextPage = sendRequest(Operation.READ_ITEMS, 0);
            for (Item item : page) {
                consumer.acceptItem(item);
            }
            page = Item.decodeItems(waitForResult(nextPage));
        }
    }

    public long holdSettling() throws IOException {
        return callNode(Operation.HOLD_SETTLING, 0);
    }

    public boolean startFinalPass(long cutPosition) throws IOException {
        return callNode(Operation.START_FINAL_PASS, cutPosition) == 1;
    }

    public boolean finishCut(long cutPosition) throws IOException {
        return callNode(Operation.FINISH_CUT, cutPosition) == 1;
    }

    /** Returns the horizon of each of the source's shards by id. It is above every tombstone that a pass has missed. */
    public Map<Integer, Long> fetchPurgeHorizons() throws IOException {
        Map<Integer, Long> horizons = AdminClient.connect(connection).fetchLossExtents().stream()
                .collect(Collectors.toMap(LossExtent::shardId, LossExtent::purgeHorizon));
        return shardIds.stream()
                .collect(Collectors.toMap(shardId -> shardId, shardId -> horizons.getOrDefault(shardId, 0L)));
    }

    /** Closes the source and the connection. The result never fails: a source that is not reached expires by itself. */
    public CompletableFuture<Void> close() {
        return sendRequest(Operation.CLOSE, 0).exceptionally(_ -> new byte[0]).thenRun(connection::close);
    }

    private long callNode(Operation operation, long argument) throws IOException {
        return ByteBuffer.wrap(waitForResult(sendRequest(operation, argument))).getLong();
    }

    private CompletableFuture<byte[]> sendRequest(Operation operation, long argument) {
        var request =
                new SourceRequest(operation, backupId, argument, operation == Operation.OPEN ? shardIds : List.of());
        return connection.runAdminCommand(SourceRequest.COMMAND, request.toBytes());
    }

    private byte[] waitForResult(CompletableFuture<byte[]> result) throws IOException {
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new IOException("the backup failed at %s: %s".formatted(nodeName, cause.getMessage()), cause);
        }
    }
}
