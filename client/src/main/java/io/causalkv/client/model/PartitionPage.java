package io.causalkv.client.model;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.wire.PartitionSlice;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a listing.
 *
 * @param partitions the key with an empty sort key of each partition, in no meaningful order. There may be fewer than the
 *     limit, even none, before the end
 * @param nextCursor URL-safe text that continues the listing with any client of the cluster, or null at the end
 */
public record PartitionPage(List<Key> partitions, @Nullable String nextCursor) {
    public static PartitionPage of(PartitionSlice slice) {
        Key next = slice.next();
        return new PartitionPage(
                slice.partitions().stream()
                        .map(partition -> partition.key().toPartition())
                        .toList(),
                next == null ? null : Base64.getUrlEncoder().withoutPadding().encodeToString(next.getEncoded()));
    }

    /** Returns the key at which {@code cursor} continues a listing of {@code keyspace}, or throws {@link InvalidInputException}. */
    public static Key decodeCursor(String keyspace, String cursor) {
        try {
            Key start = Key.fromEncoded(Base64.getUrlDecoder().decode(cursor));
            if (Locator.getKeyspaceTag(start.getLocator()) == Locator.computeTag(keyspace)) {
                return start;
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(ErrorCode.INVALID_REQUEST, "the cursor is malformed: " + e.getMessage());
        }
        throw new InvalidInputException(
                ErrorCode.INVALID_REQUEST, "the cursor is not from a listing of keyspace '" + keyspace + "'");
    }
}
