package io.causalkv.client.engine;

import io.causalkv.core.WriteItem;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * A {@link SessionState#setVersionTimeMapper mapper} under which every engine gives a write the same version and expiry, so
 * that a write which is repeated through another engine takes effect once. With two ids, the second attempt could overwrite a
 * transaction that has read the first.
 *
 * @param timeMicros the timestamp of the versions, and the start of a time to live
 */
public record FixedWriteTime(long timeMicros) implements LongUnaryOperator {
    @Override
    public long applyAsLong(long nowMicros) {
        return timeMicros;
    }

    /** Returns a hash of the puts. The deletes of a batch may depend on what an attempt has read, and equal each other anyway. */
    static long computeVersionId(List<WriteItem> items) {
        return computeChecksum(new CRC32C(), items) << 32 | computeChecksum(new CRC32(), items);
    }

    private static long computeChecksum(Checksum checksum, List<WriteItem> items) {
        for (WriteItem item : items) {
            byte[] value = item.value();
            if (value != null) {
                byte[] key = item.key().getEncoded();
                checksum.update(ByteBuffer.allocate(16)
                        .putInt(key.length)
                        .putInt(value.length)
                        .putLong(item.expiry())
                        .array());
                checksum.update(key);
                checksum.update(value);
            }
        }
        return checksum.getValue();
    }
}
