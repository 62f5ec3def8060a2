package io.causalkv.core.wire;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The encoding of the items of a write, in requests, peer messages and the log. */
public final class WriteItemCodec {
    private WriteItemCodec() {}

    /** Writes all fields but the key. */
    public static void writeState(ByteBuf output, Versioned state) {
        Fields.writeExpiry(output, state.expiry());
        Fields.writeVersion(output, state.version());
        Fields.writeNullableBytes(output, state.value());
    }

    public static WriteItem readState(ByteBuf input, Key key) {
        long expiry = Fields.readExpiry(input);
        return new WriteItem(key, Fields.readVersion(input), Fields.readNullableBytes(input), expiry);
    }

    /** Writes items of one partition. An item omits its expiry and version if both are those of its predecessor. */
    public static void writeBatch(ByteBuf output, List<WriteItem> items) {
        Fields.writeVarLong(output, items.size() - 1L);
        WriteItem previous = items.get(0);
        Fields.writeKey(output, previous.key());
        writeState(output, previous);
        for (WriteItem item : items.subList(1, items.size())) {
            boolean repeats =
                    item.expiry() == previous.expiry() && item.version().equals(previous.version());
            Fields.writeBytes(output, item.key().getSortKey());
            output.writeBoolean(repeats);
            if (repeats) {
                Fields.writeNullableBytes(output, item.value());
            } else {
                writeState(output, item);
            }
            previous = item;
        }
    }

    /** Reads a batch, and refuses one that exceeds the limits or whose keys do not ascend. */
    public static List<WriteItem> readBatch(ByteBuf input, int maxItemCount) {
        int itemCount = 1 + Fields.readVarInt(input, maxItemCount - 1);
        var items = new WriteItem[itemCount];
        items[0] = readState(input, Fields.readKey(input));
        long byteCount = items[0].getByteCount();
        for (int index = 1; index < itemCount; index++) {
            WriteItem previous = items[index - 1];
            Key key = previous.key().withSortKey(Fields.readBytes(input));
            if (key.compareTo(previous.key()) <= 0) {
                throw Fields.createMalformed("the sort key of batch item " + index + " is not above its predecessor");
            }
            items[index] = input.readBoolean()
                    ? new WriteItem(key, previous.version(), Fields.readNullableBytes(input), previous.expiry())
                    : readState(input, key);
            byteCount += items[index].getByteCount();
        }
        if (itemCount == 1) {
            throw Fields.createMalformed("a batch has itemCount=1; expected at least 2");
        }
        Limits.checkBatchSize(itemCount, maxItemCount, byteCount);
        return List.of(items);
    }
}
