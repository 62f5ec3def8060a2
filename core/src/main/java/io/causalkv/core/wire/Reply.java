package io.causalkv.core.wire;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.CappedValidity;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.TransactionOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's answer to a {@link Request}. A {@code context} covers that of the request and replaces it. */
public sealed interface Reply {
    long id();

    /**
     * Returns the time of an accepted loss that may have included a newer version of a read's result, or 0. A client must refuse
     * the result to a session that started at or before that time.
     */
    default long lossMicros() {
        return 0;
    }

    /** Returns this reply unchanged unless it is the result of a read. */
    default Reply withLossMicros(long timeMicros) {
        return this;
    }

    /**
     * What a client needs for routing and for assigning versions.
     *
     * @param timeMicros the cluster's time, or 0 if the node has not established it
     * @param available false while the node is starting, isolated, left out of the frontier or shutting down
     * @param liveNodes the nodes that take part in the frontier; meaningful only if {@code available}
     * @param siteIndependent whether the connection is still of use after a rebind, as it is without WAN emulation
     */
    record NodeState(
            long id,
            int nodeId,
            int clusterId,
            int epoch,
            long timeMicros,
            boolean available,
            NodeSet liveNodes,
            boolean siteIndependent)
            implements Reply {
        public NodeState(
                long id, int nodeId, int clusterId, int epoch, long timeMicros, boolean available, NodeSet liveNodes) {
            this(id, nodeId, clusterId, epoch, timeMicros, available, liveNodes, false);
        }

        public NodeState markSiteIndependent() {
            return new NodeState(id, nodeId, clusterId, epoch, timeMicros, available, liveNodes, true);
        }
    }

    record CurrentMap(long id, ClusterMap map) implements Reply {}

    /** The hashes of all chunks of the node's {@link ChunkedMap}, in order, and the chunks that the client lacks. */
    record MapChunks(long id, List<Long> chunkHashes, List<byte[]> missingChunks) implements Reply {}

    /**
     * The result of a get.
     *
     * @param version null if the replica has no version of the key, not even a tombstone
     * @param value null if the key is absent or deleted
     * @param validUntil see {@link io.causalkv.core.context.ReadValidity}; 0 in the mode LATEST
     * @param expiry that of {@code version}, even if it has expired; see {@link Versioned#expiry}
     * @param inherited for a stable read, the causal past of the result alone, without the request's context
     * @param cappedValidity extends {@code validUntil} while a stream of the shard has stopped
     * @param hasHashExpiry in the mode CACHE_REFRESH, whether the value is a field of a hash that will expire
     */
    record Value(
            long id,
            Context context,
            @Nullable Version version,
            byte @Nullable [] value,
            long validUntil,
            @Nullable Context inherited,
            @Nullable CappedValidity cappedValidity,
            long expiry,
            long lossMicros,
            boolean hasHashExpiry)
            implements Reply {
        public Value(
                long id,
                Context context,
                @Nullable Version version,
                byte @Nullable [] value,
                long validUntil,
                @Nullable Context inherited,
                @Nullable CappedValidity cappedValidity,
                long expiry) {
            this(id, context, version, value, validUntil, inherited, cappedValidity, expiry, 0, false);
        }

        public Value(
                long id,
                Context context,
                @Nullable Version version,
                byte @Nullable [] value,
                long validUntil,
                @Nullable Context inherited,
                @Nullable CappedValidity cappedValidity) {
            this(id, context, version, value, validUntil, inherited, cappedValidity, Versioned.NO_EXPIRY);
        }

        public Value(long id, Context context, @Nullable Version version, byte @Nullable [] value, long validUntil) {
            this(id, context, version, value, validUntil, null, null);
        }

        public Value withContexts(Context newContext, @Nullable Context newInherited) {
            return new Value(
                    id,
                    newContext,
                    version,
                    value,
                    validUntil,
                    newInherited,
                    cappedValidity,
                    expiry,
                    lossMicros,
                    hasHashExpiry);
        }

        public Value withHashExpiry(boolean isSet) {
            return isSet == hasHashExpiry
                    ? this
                    : new Value(
                            id,
                            context,
                            version,
                            value,
                            validUntil,
                            inherited,
                            cappedValidity,
                            expiry,
                            lossMicros,
                            isSet);
        }

        @Override
        public Value withLossMicros(long timeMicros) {
            return new Value(
                    id,
                    context,
                    version,
                    value,
                    validUntil,
                    inherited,
                    cappedValidity,
                    expiry,
                    timeMicros,
                    hasHashExpiry);
        }

        public int getValueSize() {
            return value == null ? 0 : value.length;
        }
    }

    /**
     * The result of a scan. A page may have fewer items than the limit, even none, before the end of the range.
     *
     * @param nextSortKey the boundary for {@link io.causalkv.core.KeyRange#resumeAt}, or null at the end of the range
     * @param inherited as in {@link Value}
     */
    record Page(
            long id,
            Context context,
            List<Item> items,
            byte @Nullable [] nextSortKey,
            @Nullable Context inherited,
            long lossMicros)
            implements Reply {
        public Page(
                long id,
                Context context,
                List<Item> items,
                byte @Nullable [] nextSortKey,
                @Nullable Context inherited) {
            this(id, context, items, nextSortKey, inherited, 0);
        }

        public Page(long id, Context context, List<Item> items, byte @Nullable [] nextSortKey) {
            this(id, context, items, nextSortKey, null);
        }

        @Override
        public Page withLossMicros(long timeMicros) {
            return new Page(id, context, items, nextSortKey, inherited, timeMicros);
        }
    }

    /** A page of the snapshot of a whole range. The node holds the following pages for a few seconds. */
    record SnapshotPage(long snapshotId, Page page) implements Reply {
        @Override
        public long id() {
            return page.id();
        }

        @Override
        public long lossMicros() {
            return page.lossMicros();
        }

        @Override
        public SnapshotPage withLossMicros(long timeMicros) {
            return new SnapshotPage(snapshotId, page.withLossMicros(timeMicros));
        }
    }

    /** An element of a {@link Page}. */
    record Item(byte[] sortKey, Version version, byte[] value, long expiry) {
        public Item(byte[] sortKey, Version version, byte[] value) {
            this(sortKey, version, value, Versioned.NO_EXPIRY);
        }
    }

    /** The result of a {@link Request.ShardRead}. */
    sealed interface ShardResult extends Reply {
        Context context();

        ShardResult withContext(Context changed);

        /** Returns the size of the keys and values. */
        long countPayloadBytes();
    }

    /** The epoch of {@code context} is at least that of the map under which the node has listed its shard. */
    record Partitions(long id, Context context, PartitionSlice slice, long lossMicros) implements ShardResult {
        @Override
        public Partitions withContext(Context changed) {
            return new Partitions(id, changed, slice, lossMicros);
        }

        @Override
        public Partitions withLossMicros(long timeMicros) {
            return new Partitions(id, context, slice, timeMicros);
        }

        @Override
        public long countPayloadBytes() {
            return slice.partitions().stream()
                    .mapToLong(partition -> partition.key().getEncoded().length)
                    .sum();
        }
    }

    /** {@code cursor} is that of the request if the shard has been split since its epoch. */
    record Changes(
            long id,
            Context context,
            List<Change> changes,
            @Nullable ShardCursor cursor,
            boolean isCaughtUp,
            long lossMicros)
            implements ShardResult {
        @Override
        public Changes withContext(Context changed) {
            return new Changes(id, changed, changes, cursor, isCaughtUp, lossMicros);
        }

        @Override
        public Changes withLossMicros(long timeMicros) {
            return new Changes(id, context, changes, cursor, isCaughtUp, timeMicros);
        }

        @Override
        public long countPayloadBytes() {
            return changes.stream()
                    .mapToLong(
                            change -> change.key.getEncoded().length + (change.value == null ? 0 : change.value.length))
                    .sum();
        }
    }

    /** What a get of a changed key has returned; see {@link Value}. */
    record Change(Key key, @Nullable Version version, byte @Nullable [] value, long expiry) {}

    record Done(long id, Context context) implements Reply {}

    /** The result of a transaction. The context covers all that it read and wrote. */
    record Transacted(long id, Context context, TransactionOutcome outcome) implements Reply {
        public Transacted withContext(Context changed) {
            return new Transacted(id, changed, outcome);
        }
    }

    record AdminResult(long id, byte[] payload) implements Reply {}

    /**
     * A refusal.
     *
     * @param canWait whether the node expects the cause to pass within a WAN delay
     * @param refusesLastResort whether the node would refuse the read with {@code lastResort} set too
     */
    record Failure(long id, ErrorCode code, String message, boolean canWait, boolean refusesLastResort)
            implements Reply {
        public Failure(long id, ErrorCode code, String message, boolean canWait) {
            this(id, code, message, canWait, false);
        }

        public Failure(long id, ErrorCode code, String message) {
            this(id, code, message, false);
        }
    }
}
