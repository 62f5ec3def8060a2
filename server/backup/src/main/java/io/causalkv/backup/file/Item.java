package io.causalkv.backup.file;

import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.Row;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version of a key.
 *
 * @param value null for a tombstone
 */
public record Item(Key key, Version version, byte @Nullable [] value, long expiry) implements Versioned {
    /** By key, and the newest version of a key first. */
    static final Comparator<Item> ORDER =
            Comparator.comparing(Item::key).thenComparing(Item::version, Comparator.reverseOrder());

    /** Creates an item that never expires. */
    public Item(Key key, Version version, byte @Nullable [] value) {
        this(key, version, value, NO_EXPIRY);
    }

    public static Item of(Row row) {
        return new Item(row.key(), row.version(), row.value(), row.expiry());
    }

    public Item withVersion(Version newVersion) {
        return new Item(key, newVersion, value, expiry);
    }

    /** Returns the put of this item, which is no tombstone, at {@code newVersion}. */
    public VersionedValue toValue(Version newVersion) {
        return new VersionedValue(key, newVersion, Objects.requireNonNull(value), expiry);
    }

    /** Returns the approximate size in memory. */
    public int getByteCount() {
        return 128 + key.getEncoded().length + (value == null ? 0 : value.length);
    }

    public static byte[] encodeItems(List<Item> items) {
        ByteBuf output =
                Unpooled.buffer(16 + items.stream().mapToInt(Item::getByteCount).sum());
        Fields.writeList(output, items, Item::writeItem);
        return ByteBufUtil.getBytes(output);
    }

    public static List<Item> decodeItems(byte[] bytes) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(bytes), input -> Fields.readList(input, Item::readItem));
    }

    private static void writeItem(ByteBuf output, Item item) {
        Fields.writeKey(output, item.key);
        Fields.writeExpiry(output, item.expiry);
        Fields.writeVersion(output, item.version);
        Fields.writeNullableBytes(output, item.value);
    }

    private static Item readItem(ByteBuf input) {
        Key key = Fields.readKey(input);
        long expiry = Fields.readExpiry(input);
        return new Item(key, Fields.readVersion(input), Fields.readNullableBytes(input), expiry);
    }
}
