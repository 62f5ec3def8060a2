package io.causalkv.server.admin;

import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The payload of the command {@code dump}.
 *
 * @param cursorId 0 to start a dump, and then the id from the previous page
 * @param sincePosition see {@link AdminClient#dumpEntries(long, int, java.util.function.Consumer)}
 */
record DumpRequest(long cursorId, long sincePosition, int partitionHashLimit) {
    static final String COMMAND = "dump";

    byte[] toBytes() {
        return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
                .putLong(cursorId)
                .putLong(sincePosition)
                .putInt(partitionHashLimit)
                .array();
    }

    static DumpRequest fromBytes(byte[] bytes) {
        return Fields.decodeFully(
                Unpooled.wrappedBuffer(bytes),
                input -> new DumpRequest(input.readLong(), input.readLong(), input.readInt()));
    }

    LocatorSet getLocators() {
        return locator ->
                Locator.getPartitionHash(locator) < partitionHashLimit ? locator : LocatorSet.findNextRing(locator);
    }
}
