package io.causalkv.core.wire;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a client to a node. The reply has the same {@code id}; replies may arrive in any order. */
public sealed interface Request {
    long id();

    /** A request of a session. */
    sealed interface WithContext extends Request {
        Context context();

        Request withContext(Context changed);
    }

    /** A read of many partitions of one shard. Answered by a {@link Reply.ShardResult}. */
    sealed interface ShardRead extends WithContext {
        /** Returns a key of the shard, whose keyspace is the one that is read. An empty name stands for all. */
        Key key();
    }

    /**
     * The first request on a connection, answered by {@link Reply.NodeState}.
     *
     * @param clusterId the expected cluster, or 0 if the client does not know it yet
     * @param site the client's site, or empty
     * @param user empty if the client has no credentials
     * @param nodeId the expected node, or {@link #ANY_NODE}
     * @param administrative whether the connection is for commands and not for sessions
     * @param forwarded whether the receiver forwards the connection's requests to {@code nodeId}, from feature level 5
     */
    record Hello(
            long id,
            int wireVersion,
            int clusterId,
            String site,
            String user,
            String password,
            int nodeId,
            boolean administrative,
            boolean forwarded)
            implements Request {
        public static final int ANY_NODE = -1;

        public Hello(long id, int wireVersion, int clusterId, String site, String user, String password) {
            this(id, wireVersion, clusterId, site, user, password, ANY_NODE, false);
        }

        public Hello(
                long id,
                int wireVersion,
                int clusterId,
                String site,
                String user,
                String password,
                int nodeId,
                boolean administrative) {
            this(id, wireVersion, clusterId, site, user, password, nodeId, administrative, false);
        }

        public Hello markForwarded() {
            return new Hello(id, wireVersion, clusterId, site, user, password, nodeId, administrative, true);
        }

        @Override
        public String toString() {
            return "Hello[site=" + site + ", user=" + user + "]";
        }
    }

    /** Answered by {@link Reply.NodeState}. */
    record Ping(long id) implements Request {}

    /** Answered by {@link Reply.CurrentMap} if {@code knownChunkHashes} is empty, and else by {@link Reply.MapChunks}. */
    record FetchMap(long id, List<Long> knownChunkHashes) implements Request {
        public FetchMap(long id) {
            this(id, List.of());
        }
    }

    /**
     * Answered by {@link Reply.Value}.
     *
     * @param lastResort whether a replica that lags the frontier should answer if it safely can
     * @param stable whether the read shows no version above the frontier unless {@code context} requires it, and its
     *     reply has {@code inherited}; for a session that many clients share
     */
    record Get(long id, Key key, Context context, ReadMode mode, boolean lastResort, boolean stable)
            implements WithContext {
        public Get(long id, Key key, Context context, ReadMode mode, boolean lastResort) {
            this(id, key, context, mode, lastResort, false);
        }

        @Override
        public Request withContext(Context changed) {
            return new Get(id, key, changed, mode, lastResort, stable);
        }
    }

    /**
     * Reads at most {@code limit} items from one causally consistent snapshot.
     *
     * @param snapshotId {@link #SINGLE_PAGE}, {@link #NEW_SNAPSHOT}, or the id of the snapshot to continue
     */
    record Scan(
            long id,
            KeyRange range,
            int limit,
            Context context,
            boolean lastResort,
            boolean stable,
            long snapshotId,
            ScanMode mode)
            implements WithContext {
        /** The snapshot covers only the reply, which is a {@link Reply.Page}. */
        public static final long SINGLE_PAGE = 0;

        /** The snapshot covers the whole range, and the reply is its first {@link Reply.SnapshotPage}. */
        public static final long NEW_SNAPSHOT = 1;

        public Scan(long id, KeyRange range, int limit, Context context, boolean lastResort) {
            this(id, range, limit, context, lastResort, false, SINGLE_PAGE);
        }

        public Scan(
                long id,
                KeyRange range,
                int limit,
                Context context,
                boolean lastResort,
                boolean stable,
                long snapshotId) {
            this(id, range, limit, context, lastResort, stable, snapshotId, ScanMode.MASKED);
        }

        @Override
        public Request withContext(Context changed) {
            return new Scan(id, range, limit, changed, lastResort, stable, snapshotId, mode);
        }
    }

    /** Lists up to {@code limit} partitions from that of {@code start} to {@code lastLocator}. Answered by {@link Reply.Partitions}. */
    record ListPartitions(long id, Key key, Key start, long lastLocator, int limit, Context context, boolean lastResort)
            implements ShardRead {
        @Override
        public Request withContext(Context changed) {
            return new ListPartitions(id, key, start, lastLocator, limit, changed, lastResort);
        }
    }

    /**
     * Reads up to {@code limit} changes, and about {@code maxBytes}, of a change feed. Answered by {@link Reply.Changes}.
     *
     * @param epoch that of the map under which {@code cursor} belongs to the shard of {@code key}
     * @param cursor null to open one
     */
    record ReadChanges(
            long id,
            Key key,
            int epoch,
            @Nullable ShardCursor cursor,
            int limit,
            int maxBytes,
            Context context,
            boolean lastResort)
            implements ShardRead {
        public static final int MAX_PAGE_BYTES = 2 << 20;

        @Override
        public Request withContext(Context changed) {
            return new ReadChanges(id, key, epoch, cursor, limit, maxBytes, changed, lastResort);
        }
    }

    /**
     * A put, a delete, or an atomic batch of them. Answered by {@link Reply.Done}. Every failure other than {@link
     * io.causalkv.core.ErrorCode#WRITE_ABORTED} means that this attempt stored nothing.
     *
     * @param items of one partition, in ascending key order, and with one version
     * @param backdated whether the version may be at or below a position of {@code context}. The sender has then
     *     verified that it exceeds every version of the keys in the session's causal past
     * @param deadlineMicros the cluster time from which the items' times to live count, or 0. An origin whose time is later
     *     refuses the attempt with {@link io.causalkv.core.ErrorCode#DEADLINE_PASSED}. From feature level 6
     */
    record Write(long id, List<WriteItem> items, Context context, boolean backdated, long deadlineMicros)
            implements WithContext {
        public Write(long id, List<WriteItem> items, Context context, boolean backdated) {
            this(id, items, context, backdated, 0);
        }

        public Write(long id, Key key, byte @Nullable [] value, Version version, Context context) {
            this(id, key, value, version, context, false);
        }

        /** Creates a write that never expires. */
        public Write(long id, Key key, byte @Nullable [] value, Version version, Context context, boolean backdated) {
            this(id, key, value, version, context, backdated, Versioned.NO_EXPIRY);
        }

        public Write(
                long id,
                Key key,
                byte @Nullable [] value,
                Version version,
                Context context,
                boolean backdated,
                long expiry) {
            this(id, List.of(new WriteItem(key, version, value, expiry)), context, backdated);
        }

        public boolean isBatch() {
            return items.size() > 1;
        }

        /** Returns the first key, which determines the shard and the access rights of all. */
        public Key key() {
            return items.get(0).key();
        }

        public Version version() {
            return items.get(0).version();
        }

        /** Fails for a batch. */
        public byte @Nullable [] value() {
            return WriteItem.getOnlyItem(items).value();
        }

        /** Fails for a batch. */
        public long expiry() {
            return WriteItem.getOnlyItem(items).expiry();
        }

        /** Returns the size of the sort keys and values. */
        public int countItemBytes() {
            int byteCount = 0;
            for (int index = 0; index < items.size(); index++) {
                byteCount += items.get(index).getByteCount();
            }
            return byteCount;
        }

        @Override
        public Request withContext(Context changed) {
            return new Write(id, items, changed, backdated, deadlineMicros);
        }
    }

    /**
     * Answered by {@link Reply.Transacted}. Every failure other than {@link io.causalkv.core.ErrorCode#WRITE_ABORTED}
     * means that this attempt has no effect, now or later.
     *
     * @param sessionStartMicros the leader refuses the transaction if this is not after an accepted loss in its partition, since a
     *     client that refused the reply (see {@link Reply#lossMicros}) could not undo the writes
     */
    record Transact(long id, Transaction transaction, Context context, long sessionStartMicros, AttemptBounds bounds)
            implements WithContext {
        public Transact(long id, Transaction transaction, Context context, long sessionStartMicros) {
            this(id, transaction, context, sessionStartMicros, AttemptBounds.NONE);
        }

        /** Creates the request of a session that no accepted loss affects. */
        public Transact(long id, Transaction transaction, Context context) {
            this(id, transaction, context, Long.MAX_VALUE);
        }

        /** Returns the key that determines the shard and the access rights. */
        public Key key() {
            return transaction.getKey();
        }

        @Override
        public Request withContext(Context changed) {
            return new Transact(id, transaction, changed, sessionStartMicros, bounds);
        }
    }

    /** Asks any node to replace the dots that its frontier covers. Answered by {@link Reply.Done}. */
    record Compact(long id, Context context) implements WithContext {
        @Override
        public Request withContext(Context changed) {
            return new Compact(id, changed);
        }
    }

    /** An administrative command, answered by {@link Reply.AdminResult}. The command defines its payloads. */
    record Admin(long id, String command, byte[] payload) implements Request {}

    /** Which rows a {@link Scan} returns. Below feature level 6, {@link #MASKED} acts as {@link #UNMASKED}. */
    enum ScanMode {
        /** The items that the partition's header and tombstone have not deleted, without the reserved rows. */
        MASKED,
        /** The stored rows, whatever the partition's header and tombstone say. */
        UNMASKED,
        /**
         * As MASKED, but the page ends only at its limit or with the range, however many deleted items it passes. Its values are
         * empty but for the magic number of a receipt, and a field has the pending expiry of its partition. It needs feature level 6, and one ascending page.
         */
        FIRST_FIELD
    }

    /** Which version a {@link Get} returns. */
    enum ReadMode {
        /** The newest visible version. */
        LATEST,
        /** As LATEST, in the first round of a multi-get. The reply has a {@code validUntil}. */
        SNAPSHOT_FIRST,
        /** The oldest version that is correct under the context, so that later rounds of a multi-get terminate. */
        SNAPSHOT_REPEAT,
        /** As SNAPSHOT_FIRST, but no round follows, so the node keeps no older versions for one. */
        CACHE_REFRESH
    }
}
