package io.causalkv.backup;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Version;
import io.causalkv.protocol.message.PurgeHold;
import java.util.ArrayList;
import java.util.List;

/**
 * An import that began separately on the sides of a partition, whose hold now spans several base timestamps. It continues
 * at the lowest. A key that an earlier run has written at a higher one is written at the highest, so that its last line
 * still wins.
 *
 * @param maxTimestampOffset see {@link JsonLinesFile#getMaxTimestampOffset}
 */
record MergedImport(CausalKvClient client, PurgeHold hold, long maxTimestampOffset) {
    private static final int KEYS_PER_READ = 256;

    /** Returns the difference between the highest and the lowest base timestamp, which is 0 for an ordinary import. */
    long getBaseDifference() {
        return hold.maxTimestamp() - JsonLinesFile.TIMESTAMP_COUNT - hold.minTimestamp();
    }

    List<VersionedValue> raiseVersions(List<VersionedValue> items) {
        var result = new ArrayList<VersionedValue>();
        for (int start = 0; start < items.size(); start += KEYS_PER_READ) {
            List<VersionedValue> batch = items.subList(start, Math.min(items.size(), start + KEYS_PER_READ));
            List<ReadResult> stored = client.openSession()
                    .getValues(batch.stream().map(VersionedValue::key).toList());
            for (int index = 0; index < batch.size(); index++) {
                result.add(raiseVersion(batch.get(index), stored.get(index)));
            }
        }
        return result;
    }

    private VersionedValue raiseVersion(VersionedValue item, ReadResult stored) {
        Version storedVersion = stored.version();
        byte[] storedValue = stored.value();
        if (storedVersion == null
                || storedValue == null
                || storedVersion.timestamp() <= hold.minTimestamp() + maxTimestampOffset
                || !JsonLinesFile.isImportedVersion(storedVersion, item.key(), storedValue)) {
            return item;
        }
        var raised = new Version(
                item.version().timestamp() + getBaseDifference(), item.version().id());
        return new VersionedValue(item.key(), raised, item.value());
    }
}
