package io.causalkv.core.wire;

import io.causalkv.core.Key;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive partitions of a listing, in key order.
 *
 * @param next where the listing continues, inclusive, or null at its end
 */
public record PartitionSlice(
        List<Partition> partitions, @Nullable Key next) {
    public static final PartitionSlice EMPTY = new PartitionSlice(List.of(), null);

    /** If {@code hasItem}, {@code key} is the partition's first item. Otherwise only a scan from it tells whether there is one. */
    public record Partition(Key key, boolean hasItem) {}

    /** Returns the first {@code limit} of the ascending {@code partitions} that precede {@code next}. */
    public static PartitionSlice createSlice(List<Partition> partitions, @Nullable Key next, int limit) {
        List<Partition> preceding = partitions.stream()
                .takeWhile(partition -> next == null || partition.key.compareTo(next) < 0)
                .toList();
        return preceding.size() <= limit
                ? new PartitionSlice(preceding, next)
                : new PartitionSlice(
                        preceding.subList(0, limit), preceding.get(limit).key.toPartition());
    }

    /** Merges the slices of disjoint sets of partitions, as far as all of them reach. */
    public static PartitionSlice mergeSlices(List<PartitionSlice> slices, int limit) {
        return createSlice(
                slices.stream()
                        .flatMap(slice -> slice.partitions.stream())
                        .sorted(Comparator.comparing(Partition::key))
                        .toList(),
                slices.stream()
                        .flatMap(slice -> Stream.ofNullable(slice.next))
                        .min(Comparator.naturalOrder())
                        .orElse(null),
                limit);
    }

    static void writeSlice(ByteBuf output, PartitionSlice slice) {
        Fields.writeList(output, slice.partitions, (buffer, partition) -> {
            Fields.writeKey(buffer, partition.key);
            buffer.writeBoolean(partition.hasItem);
        });
        Fields.writeNullableBytes(output, slice.next == null ? null : slice.next.getEncoded());
    }

    static PartitionSlice readSlice(ByteBuf input) {
        List<Partition> partitions =
                Fields.readList(input, buffer -> new Partition(Fields.readKey(buffer), buffer.readBoolean()));
        byte[] next = Fields.readNullableBytes(input);
        return new PartitionSlice(partitions, next == null ? null : Key.fromEncoded(next));
    }
}
