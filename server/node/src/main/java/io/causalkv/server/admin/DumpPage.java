package io.causalkv.server.admin;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The result of the commands {@code dump} and {@code lookup}.
 *
 * @param cursorId continues the dump, or is 0 on the last page
 */
record DumpPage(long cursorId, List<DumpEntry> entries) {
    byte[] toBytes() {
        return Fields.encodeToBytes(
                output -> Fields.writeList(output.writeLong(cursorId), entries, DumpPage::writeEntry));
    }

    static DumpPage fromBytes(byte[] bytes) {
        return Fields.decodeFromBytes(
                bytes, input -> new DumpPage(input.readLong(), Fields.readList(input, DumpPage::readEntry)));
    }

    private static void writeEntry(ByteBuf output, DumpEntry entry) {
        Fields.writeKey(output, entry.key());
        Fields.writeVersion(output, entry.version());
        output.writeBoolean(entry.tombstone()).writeBoolean(entry.settled()).writeInt(entry.valueChecksum());
    }

    private static DumpEntry readEntry(ByteBuf input) {
        return new DumpEntry(
                Fields.readKey(input),
                Fields.readVersion(input),
                input.readBoolean(),
                input.readBoolean(),
                input.readInt());
    }
}
