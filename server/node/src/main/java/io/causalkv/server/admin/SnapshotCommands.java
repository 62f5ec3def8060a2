package io.causalkv.server.admin;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The commands that compare replicas by the range digests of a {@link ReplicaSnapshot}. See {@link AdminClient}. */
public final class SnapshotCommands {
    static final String COMPLETE_POSITION = "complete-position";
    static final String OPEN = "snapshot.open";
    static final String DIGEST = "snapshot.digest";
    static final String DUMP = "snapshot.dump";

    private static final int MAX_SNAPSHOT_COUNT = 4;
    /** A snapshot keeps overwritten rows on the disk, so an abandoned one must end. */
    private static final int IDLE_TIMEOUT_MINUTES = 30;

    private record IdleSnapshot(ReplicaSnapshot snapshot, Future<?> expiry) {}

    private final ProtocolNode protocol;
    private final Function<LocatorSet, VersionStore.RowCursor> openSnapshotCursor;
    private final DumpCommand dumps;
    private final EventLoop loop;
    private final Executor blockingExecutor;
    private final Map<Long, IdleSnapshot> idleSnapshots = new HashMap<>();
    private int busyCount;

    public SnapshotCommands(
            ProtocolNode protocol,
            Function<LocatorSet, VersionStore.RowCursor> openSnapshotCursor,
            DumpCommand dumps,
            EventLoop loop,
            Executor blockingExecutor) {
        this.protocol = protocol;
        this.openSnapshotCursor = openSnapshotCursor;
        this.dumps = dumps;
        this.loop = loop;
        this.blockingExecutor = blockingExecutor;
    }

    public void registerCommands(BiConsumer<String, AdminCommand> registry) {
        registry.accept(
                COMPLETE_POSITION, _ -> CompletableFuture.completedFuture(Json.encode(computeCompletePosition())));
        registry.accept(OPEN, _ -> CompletableFuture.completedFuture(Json.encode(openSnapshot())));
        registry.accept(DIGEST, this::computeDigests);
        registry.accept(DUMP, this::startDump);
    }

    private long computeCompletePosition() {
        return protocol.getDiagnostics().replicas().stream()
                .filter(replica -> replica.role() != Member.Role.JOINING)
                .mapToLong(replica -> computeCompletePosition(replica.status()))
                .reduce(Watermarks.SEALED, Math::min);
    }

    private static long computeCompletePosition(ReplicaStatus status) {
        return status.isWholeCopy()
                ? status.streams().stream()
                        .mapToLong(Watermarks::decidedThrough)
                        .reduce(Watermarks.SEALED, Math::min)
                : -1;
    }

    private SnapshotHandle openSnapshot() {
        if (idleSnapshots.size() + busyCount == MAX_SNAPSHOT_COUNT) {
            throw new InvalidInputException(ErrorCode.OVERLOADED, MAX_SNAPSHOT_COUNT + " snapshots are already open");
        }
        long snapshotId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        suspendSnapshot(snapshotId, new ReplicaSnapshot(protocol, openSnapshotCursor, blockingExecutor));
        return new SnapshotHandle(snapshotId, protocol.getMap().getEpoch(), computeCompletePosition());
    }

    private CompletableFuture<byte[]> computeDigests(byte[] payload) {
        Map.Entry<Long, Integer> request = Fields.decodeFully(
                Unpooled.wrappedBuffer(payload),
                input -> Map.entry(input.readLong(), Fields.readVarInt(input, DigestRange.MAX_HASH_BIT_COUNT)));
        long snapshotId = request.getKey();
        ReplicaSnapshot snapshot = resumeSnapshot(snapshotId);
        busyCount++;
        return snapshot.computeDigests(request.getValue(), loop)
                .thenApplyAsync(digests -> DigestRange.encodeDigests(List.copyOf(digests.entrySet())), blockingExecutor)
                .whenCompleteAsync(
                        (_, _) -> {
                            busyCount--;
                            suspendSnapshot(snapshotId, snapshot);
                        },
                        loop);
    }

    private CompletableFuture<byte[]> startDump(byte[] payload) {
        Map.Entry<Long, List<DigestRange>> request = Fields.decodeFully(
                Unpooled.wrappedBuffer(payload),
                input -> Map.entry(input.readLong(), Fields.readList(input, DigestRange::readRange)));
        ReplicaSnapshot snapshot = resumeSnapshot(request.getKey());
        if (request.getValue().isEmpty()) {
            snapshot.close();
            return CompletableFuture.completedFuture(new DumpPage(0, List.of()).toBytes());
        }
        return dumps.adoptScan(snapshot.selectRanges(request.getValue()));
    }

    private void suspendSnapshot(long snapshotId, ReplicaSnapshot snapshot) {
        Future<?> expiry =
                loop.schedule(() -> resumeSnapshot(snapshotId).close(), IDLE_TIMEOUT_MINUTES, TimeUnit.MINUTES);
        idleSnapshots.put(snapshotId, new IdleSnapshot(snapshot, expiry));
    }

    private ReplicaSnapshot resumeSnapshot(long snapshotId) {
        IdleSnapshot idle = idleSnapshots.remove(snapshotId);
        if (idle == null) {
            throw Fields.createMalformed("snapshotId=" + snapshotId + " is unknown, in use, or was idle for "
                    + IDLE_TIMEOUT_MINUTES + " minutes");
        }
        idle.expiry.cancel(false);
        return idle.snapshot;
    }
}
