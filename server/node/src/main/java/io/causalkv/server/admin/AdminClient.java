package io.causalkv.server.admin;

import io.causalkv.client.model.Address;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.server.emulation.EmulationRules;
import io.causalkv.server.emulation.Emulator;
import io.causalkv.server.security.ClientCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * A blocking client of one node's administrative commands. Emulated delays and partitions do not apply to it. Every
 * refusal, timeout and disconnection is an {@link AdminException}. Thread-safe.
 */
public final class AdminClient implements Closeable {
    private static final int RANGES_PER_REQUEST = 128;

    private final NodeConnection connection;

    private AdminClient(NodeConnection connection) {
        this.connection = connection;
    }

    /** Connects to a node that runs without security. The {@code timeout} applies to each reply. */
    public static AdminClient connect(String host, int port, Duration timeout) throws IOException {
        return connect(ClientCredentials.NONE.openConnection(new Address(host, port), timeout));
    }

    /** Takes ownership of {@code connection}, and waits until the node has accepted it. */
    public static AdminClient connect(NodeConnection connection) throws IOException {
        var client = new AdminClient(connection);
        try {
            client.fetchState();
            return client;
        } catch (IOException e) {
            client.close();
            throw e;
        }
    }

    /** Returns the node's availability, more cheaply than {@link #fetchStatus}. */
    public Reply.NodeState fetchState() throws IOException {
        return awaitResult(connection.fetchState());
    }

    public ClusterMap fetchMap() throws IOException {
        return awaitResult(connection.fetchMap());
    }

    public NodeStatus fetchStatus() throws IOException {
        return Json.decode(executeCommand(NodeStatus.COMMAND, new byte[0]), NodeStatus.class);
    }

    public List<ShardCondition> fetchShardConditions() throws IOException {
        return List.of(
                Json.decode(executeCommand(LossCommand.NAME, LossCommand.createPayload()), ShardCondition[].class));
    }

    public List<LossExtent> fetchLossExtents() throws IOException {
        return Fields.decodeFully(
                Unpooled.wrappedBuffer(executeCommand(LossCommand.EXTENTS_NAME, new byte[0])),
                input -> Fields.readList(input, LossExtent::readExtent));
    }

    /** Returns a digest for each shard of the node. The node reads all its rows. */
    public List<ShardDigest> fetchDigests() throws IOException {
        return List.of(Json.decode(executeCommand(ShardDigest.COMMAND, new byte[0]), ShardDigest[].class));
    }

    /** Returns the newest committed version of each of {@code keys} that the node holds, in no specified order. */
    public List<DumpEntry> fetchEntries(List<Key> keys) throws IOException {
        var entries = new ArrayList<DumpEntry>();
        for (List<Key> batch : keys.stream()
                .gather(Gatherers.windowFixed(LookupCommand.MAX_KEY_COUNT))
                .toList()) {
            byte[] result = executeCommand(LookupCommand.NAME, LookupCommand.encodeKeys(batch));
            entries.addAll(DumpPage.fromBytes(result).entries());
        }
        return entries;
    }

    /** Passes each key of the node to {@code consumer}, in no specified order, with its newest committed version. */
    public void dumpEntries(Consumer<DumpEntry> consumer) throws IOException {
        dumpEntries(-1, Integer.MAX_VALUE, consumer);
    }

    /**
     * Dumps a part of the node's keys.
     *
     * @param sincePosition keys that settled at or below it may be omitted; unless it is -1, a key may be repeated
     * @param partitionHashLimit selects the partitions whose hash is below it, which is a uniform sample
     */
    public void dumpEntries(long sincePosition, int partitionHashLimit, Consumer<DumpEntry> consumer)
            throws IOException {
        readDump(DumpRequest.COMMAND, new DumpRequest(0, sincePosition, partitionHashLimit).toBytes(), consumer);
    }

    /**
     * Returns the position up to which every replica of the node has all writes of all streams, or -1 while one of them
     * lacks rows. It reads no row.
     */
    public long fetchCompletePosition() throws IOException {
        return Json.decode(executeCommand(SnapshotCommands.COMPLETE_POSITION, new byte[0]), Long.class);
    }

    /** Makes the node keep its present contents for {@link #fetchRangeDigests} and {@link #dumpRanges}. */
    public SnapshotHandle openSnapshot() throws IOException {
        return Json.decode(executeCommand(SnapshotCommands.OPEN, new byte[0]), SnapshotHandle.class);
    }

    /** Returns the digest of each range that has a value. The node reads all rows; it does so once for a snapshot. */
    public Map<DigestRange, Long> fetchRangeDigests(long snapshotId, int hashBitCount) throws IOException {
        ByteBuf request = Unpooled.buffer().writeLong(snapshotId).writeByte(hashBitCount);
        return DigestRange.decodeDigests(executeCommand(SnapshotCommands.DIGEST, ByteBufUtil.getBytes(request)));
    }

    /** Passes the snapshot's entries in {@code ranges}, and possibly others, to {@code consumer}, and ends the snapshot. */
    public void dumpRanges(long snapshotId, List<DigestRange> ranges, Consumer<DumpEntry> consumer) throws IOException {
        ByteBuf request = Unpooled.buffer().writeLong(snapshotId);
        Fields.writeList(request, ranges, DigestRange::writeRange);
        readDump(SnapshotCommands.DUMP, ByteBufUtil.getBytes(request), consumer);
    }

    /** Makes the node track the versions of {@code scope} for {@code lease}, in place of any other scope. A zero lease ends that. */
    public ChangeCommands.TableState trackChanges(ChangeScope scope, Duration lease) throws IOException {
        byte[] request =
                Fields.encodeToBytes(output -> scope.writeScope(output).writeInt(Math.toIntExact(lease.toSeconds())));
        return Json.decode(executeCommand(ChangeCommands.TRACK, request), ChangeCommands.TableState.class);
    }

    /** Returns the digest of each range that has a committed version of the tracked {@code scope}. It reads no row. */
    public Map<DigestRange, Long> fetchChangeDigests(ChangeScope scope) throws IOException {
        return DigestRange.decodeDigests(
                executeCommand(ChangeCommands.DIGEST, Fields.encodeToBytes(scope::writeScope)));
    }

    /** Passes the entries of {@code ranges} to {@code consumer}. They are at least as new as the last digests. */
    public void listChanges(ChangeScope scope, List<DigestRange> ranges, BiConsumer<DigestRange, ChangeEntry> consumer)
            throws IOException {
        for (List<DigestRange> batch : ranges.stream()
                .gather(Gatherers.windowFixed(RANGES_PER_REQUEST))
                .toList()) {
            ByteBuf request = scope.writeScope(Unpooled.buffer());
            Fields.writeList(request, batch, DigestRange::writeRange);
            ByteBuf result = Unpooled.wrappedBuffer(executeCommand(ChangeCommands.LIST, ByteBufUtil.getBytes(request)));
            batch.forEach(range ->
                    Fields.readList(result, ChangeEntry::readEntry).forEach(entry -> consumer.accept(range, entry)));
        }
    }

    /** Replaces the emulated faults. The node has applied them and written its rules file when this returns. */
    public void setEmulationRules(EmulationRules rules) throws IOException {
        executeCommand(Emulator.COMMAND, Json.encode(rules));
    }

    public byte[] executeCommand(String command, byte[] payload) throws IOException {
        return awaitResult(connection.runAdminCommand(command, payload));
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private void readDump(String firstCommand, byte[] firstPayload, Consumer<DumpEntry> consumer) throws IOException {
        DumpPage page = DumpPage.fromBytes(executeCommand(firstCommand, firstPayload));
        page.entries().forEach(consumer);
        while (page.cursorId() != 0) {
            page = DumpPage.fromBytes(
                    executeCommand(DumpRequest.COMMAND, new DumpRequest(page.cursorId(), 0, 0).toBytes()));
            page.entries().forEach(consumer);
        }
    }

    /** Waits for a request of a {@link NodeConnection}, and throws its failure as an {@link AdminException}. */
    public static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
        try {
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a node's reply");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof CausalKvException failure
                    ? new AdminException(failure)
                    : new IOException("the node sent an unexpected reply", e);
        }
    }
}
