package io.causalkv.simulator.oracle;

import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The mirror that the consumers of one opened feed keep, and the checks that it has no gap. */
public final class FeedChecker {
    private final WriteLedger ledger;
    private final SimulatedCluster cluster;
    private final String keyspace;
    private final FeedStart start;

    /** The writes that were logged before the feed was open. */
    private final Set<WriteRecord> earlierWrites = new HashSet<>();

    private final Map<Key, WriteRecord> newestDeliveredWrites = new HashMap<>();
    private final Map<Key, ReadResult> mirror = new HashMap<>();

    /** Call it when the feed has been opened. */
    public FeedChecker(WriteLedger ledger, SimulatedCluster cluster, String keyspace, FeedStart start) {
        this.ledger = ledger;
        this.cluster = cluster;
        this.keyspace = keyspace;
        this.start = start;
        ledger.getKeys().forEach(key -> earlierWrites.addAll(listLoggedWrites(key)));
    }

    /** Applies {@code page}, and checks that each write up to the positions of its cursor has been delivered. */
    public void applyPage(FeedPage page) {
        for (ReadResult change : page.changes()) {
            Key key = change.key();
            if (!key.getKeyspace().equals(keyspace)) {
                throw new Violation(Violation.Kind.CORRUPT_DATA, "the feed of " + keyspace + " delivered " + key);
            }
            mirror.put(key, change);
            Version version = change.version();
            List<WriteRecord> delivered = version != null
                    ? List.of(ledger.getReadWrite(key, version, change.value()))
                    : listLoggedWrites(key).stream()
                            .filter(write -> !write.purgingNodeIds.isEmpty())
                            .toList();
            delivered.forEach(write ->
                    newestDeliveredWrites.merge(key, write, (old, added) -> added.isNewerThan(old) ? added : old));
        }
        for (Key key : listKeys()) {
            ShardCursor cursor = findCursor(page.cursor(), key);
            if (cursor != null && cursor.scan() == null) {
                checkDelivery(key, cursor.position());
            }
        }
    }

    /** Checks that the mirror equals the converged replicas, once all consumers have caught up. */
    public void checkMirror() {
        for (Key key : listKeys()) {
            Row row = cluster.getReplicas(key).getFirst().findRow(key);
            ReadResult mirrored = mirror.get(key);
            boolean isEqual = (row != null && !row.isTombstone() && !hasExpired(row.expiry()))
                    ? mirrored != null && mirrored.isFound() && row.version().equals(mirrored.version())
                    : mirrored == null || !mirrored.isFound() || isExpiredVersion(mirrored);
            boolean precedesStart = start == FeedStart.NOW
                    && mirrored == null
                    && row != null
                    && earlierWrites.contains(ledger.getWrite(key, row.version(), row.value()));
            if (!isEqual && !precedesStart) {
                throw new Violation(
                        Violation.Kind.FEED_GAP, "the mirror has " + mirrored + " of " + key + "; expected " + row);
            }
        }
    }

    /** An expiry is no change, but a later write is, even if that has expired too. */
    private boolean isExpiredVersion(ReadResult mirrored) {
        return hasExpired(mirrored.expiry())
                && listLoggedWrites(mirrored.key()).stream()
                        .noneMatch(write -> hasTakenEffect(write)
                                && write.getVersion().isNewerThan(Objects.requireNonNull(mirrored.version())));
    }

    private void checkDelivery(Key key, long position) {
        List<WriteRecord> writes = listLoggedWrites(key);
        WriteRecord due = null;
        for (WriteRecord write : writes) {
            if (hasTakenEffect(write) && getMaxPosition(write) <= position && write.isNewerThan(due)) {
                due = write;
            }
        }
        if (due == null || !due.isNewerThan(newestDeliveredWrites.get(key))) {
            return;
        }
        WriteRecord missed = due;
        List<WriteRecord> successors =
                writes.stream().filter(write -> !missed.isNewerThan(write)).toList();
        boolean precedesStart = successors.stream().anyMatch(earlierWrites::contains)
                && (start == FeedStart.NOW
                        || successors.stream().anyMatch(write -> write.isDelete() || hasExpired(write.expiry)));
        if (!precedesStart && successors.stream().allMatch(write -> getMaxPosition(write) <= position)) {
            throw new Violation(
                    Violation.Kind.FEED_GAP,
                    "the cursor has reached position=" + position + " without " + missed + "; it has delivered "
                            + newestDeliveredWrites.get(key));
        }
    }

    /** Returns null if the shard of {@code key} belongs to another consumer. */
    private @Nullable ShardCursor findCursor(FeedCursor cursor, Key key) {
        return cursor.findShardCursor(cluster.getMap(), cluster.getShard(key).id());
    }

    private boolean hasExpired(long expiry) {
        return expiry != Versioned.NO_EXPIRY && cluster.hasReachedTime(expiry);
    }

    private static boolean hasTakenEffect(WriteRecord write) {
        return (write.wasRead || write.wasAcknowledged()) && !write.lossAccepted;
    }

    private static long getMaxPosition(WriteRecord write) {
        return write.nodesByEntryPosition.keySet().stream().reduce(0L, Math::max);
    }

    private List<Key> listKeys() {
        return ledger.getKeys().stream()
                .filter(key -> key.getKeyspace().equals(keyspace))
                .toList();
    }

    private List<WriteRecord> listLoggedWrites(Key key) {
        return ledger.getWrites(key).stream().filter(WriteRecord::isLogged).toList();
    }
}
