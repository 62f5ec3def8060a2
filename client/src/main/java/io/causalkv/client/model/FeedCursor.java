package io.causalkv.client.model;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.ShardCursor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has read the change feed of a keyspace, in all of its shards or in a part of them. Immutable. Its text is
 * valid with any client of the cluster, through failures and topology changes.
 *
 * @param epoch the cursor can be read only under a cluster map that is as new
 */
public record FeedCursor(int clusterId, String keyspace, int epoch, SortedMap<Integer, Part> partsByShardId) {
    public static final int MAX_CONSUMER_COUNT = 4096;

    private static final int FORMAT_VERSION = 1;

    /** The cursor of one shard, and of those that have been split from it since the map had {@code shardCount} shards. */
    public record Part(int shardCount, ShardCursor cursor) {}

    public FeedCursor {
        partsByShardId = Collections.unmodifiableSortedMap(new TreeMap<>(partsByShardId));
    }

    /** Parses the result of {@link #toString}, or throws {@link InvalidInputException}. */
    public static FeedCursor parseCursor(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            int length = bytes.length - Integer.BYTES;
            if (length < 1
                    || bytes[0] != FORMAT_VERSION
                    || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
                throw new IllegalArgumentException("it is truncated or corrupt");
            }
            return Fields.decodeFully(Unpooled.wrappedBuffer(bytes, 1, length - 1), FeedCursor::readCursor);
        } catch (IllegalArgumentException e) {
            throw Fields.createMalformed("the text is not the cursor of a change feed: " + e.getMessage());
        }
    }

    /** Returns one cursor for the shards of all {@code cursors}, which must be distinct results of one {@link #divideCursor}. */
    public static FeedCursor mergeCursors(List<FeedCursor> cursors) {
        if (cursors.isEmpty()) {
            throw Fields.createMalformed("there are no cursors to merge");
        }
        FeedCursor first = cursors.get(0);
        var parts = new TreeMap<Integer, Part>();
        int epoch = 0;
        for (FeedCursor cursor : cursors) {
            if (cursor.clusterId != first.clusterId
                    || !cursor.keyspace.equals(first.keyspace)
                    || !Collections.disjoint(parts.keySet(), cursor.partsByShardId.keySet())) {
                throw Fields.createMalformed("the cursors must be of one keyspace and cluster, and share no shard");
            }
            parts.putAll(cursor.partsByShardId);
            epoch = Math.max(epoch, cursor.epoch);
        }
        return new FeedCursor(first.clusterId, first.keyspace, epoch, parts);
    }

    /**
     * Divides the shards among {@code consumerCount} cursors. All changes of a partition go to the same one, also after splits.
     * Those beyond {@link #getShardCount} are empty.
     */
    public List<FeedCursor> divideCursor(int consumerCount) {
        if (consumerCount < 1 || consumerCount > MAX_CONSUMER_COUNT) {
            throw Fields.createMalformed(
                    "consumerCount=" + consumerCount + " is outside [1, " + MAX_CONSUMER_COUNT + "]");
        }
        List<Map.Entry<Integer, Part>> entries = List.copyOf(partsByShardId.entrySet());
        var cursors = new ArrayList<FeedCursor>();
        for (int consumer = 0; consumer < consumerCount; consumer++) {
            var parts = new TreeMap<Integer, Part>();
            for (int index = consumer; index < entries.size(); index += consumerCount) {
                parts.put(entries.get(index).getKey(), entries.get(index).getValue());
            }
            cursors.add(new FeedCursor(clusterId, keyspace, epoch, parts));
        }
        return cursors;
    }

    public int getShardCount() {
        return partsByShardId.size();
    }

    /** Returns whether a part of the full copy remains to be read. */
    public boolean isCopying() {
        return partsByShardId.values().stream()
                .map(part -> part.cursor.scan())
                .anyMatch(scan -> scan != null && scan.isCopy());
    }

    /** Returns the cluster time from which the retention counts. It stands still while a replica of one of the shards is down. */
    public Optional<Instant> getOldestTime() {
        return partsByShardId.values().stream()
                .map(part -> Instant.EPOCH.plus(part.cursor.getOldestPosition(), ChronoUnit.MICROS))
                .min(Comparator.naturalOrder());
    }

    /** Returns the cursor for a shard of {@code map}, or null if that belongs to another consumer. */
    public @Nullable ShardCursor findShardCursor(ClusterMap map, int shardId) {
        int childId = Integer.MAX_VALUE;
        for (int id = shardId;
                id != Shard.NO_PARENT;
                id = map.getShards().get(id).parentId()) {
            Part part = partsByShardId.get(id);
            if (part != null && childId >= part.shardCount) {
                return part.cursor;
            }
            childId = id;
        }
        return null;
    }

    /** Returns URL-safe text of about 70 characters for each shard. During a full copy it contains keys. */
    @Override
    public String toString() {
        ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION).writeInt(clusterId);
        Fields.writeString(output, keyspace);
        Fields.writeVarLong(output, epoch);
        Fields.writeList(output, List.copyOf(partsByShardId.entrySet()), (buffer, entry) -> {
            Fields.writeVarLong(buffer, entry.getKey());
            Fields.writeVarLong(buffer, entry.getValue().shardCount);
            ShardCursor.writeCursor(buffer, entry.getValue().cursor);
        });
        output.writeInt(computeChecksum(ByteBufUtil.getBytes(output), output.readableBytes()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(ByteBufUtil.getBytes(output));
    }

    private static FeedCursor readCursor(ByteBuf input) {
        int clusterId = input.readInt();
        String keyspace = Key.of(Fields.readString(input), "").getKeyspace();
        int epoch = Fields.readVarInt(input);
        var parts = new TreeMap<Integer, Part>();
        for (int count = Fields.readCount(input); count > 0; count--) {
            parts.put(Fields.readVarInt(input), new Part(Fields.readVarInt(input), ShardCursor.readCursor(input)));
        }
        return new FeedCursor(clusterId, keyspace, epoch, parts);
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
