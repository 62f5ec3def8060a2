package io.causalkv.backup;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Writes one pass of an export, and repeats the expiry of a hash in the lines of its fields, so that any part of the file shows whether they
 * have expired. The header follows the fields, which are therefore buffered. The expiry of a hash that exceeds the buffer takes another pass.
 */
final class ExportWriter {
    static final long MAX_BUFFERED_BYTES = 16 << 20;
    private static final int LINE_OVERHEAD_BYTES = 128;
    private static final Version ANY_VERSION = new Version(0, 0);

    private record Line(Key key, byte[] value, long expiry) {}

    private final JsonGenerator generator;
    private final long maxBufferedBytes;
    private final Map<Key, Long> assumedExpiries;
    private final Map<Key, Long> largeHashExpiries = new HashMap<>();
    private final List<Line> lines = new ArrayList<>();
    private @Nullable Key partition;
    private long partitionByteCount;
    private boolean hasField;
    private long writtenLineCount;
    private long hashExpiry = Versioned.NO_EXPIRY;

    /** {@code assumedExpiries} is the previous pass's result of {@link #finishPass}, or empty. */
    ExportWriter(JsonGenerator generator, long maxBufferedBytes, Map<Key, Long> assumedExpiries) {
        this.generator = generator;
        this.maxBufferedBytes = maxBufferedBytes;
        this.assumedExpiries = assumedExpiries;
    }

    /** The items of a partition must be adjacent. */
    void writeItem(Key key, byte[] value, long expiry) {
        if (partition == null || !partition.isInSamePartition(key)) {
            finishPartition();
            partition = key.toPartition();
        }
        if (PartitionHeader.isHeaderKey(key)) {
            hashExpiry = PartitionHeader.decodeHeader(ANY_VERSION, value).expiry();
        }
        hasField |= PartitionHeader.isFieldKey(key);
        lines.add(new Line(key, value, expiry));
        partitionByteCount += LINE_OVERHEAD_BYTES + key.getEncoded().length + value.length;
        if (partitionByteCount > maxBufferedBytes) {
            flushLines(assumedExpiries.getOrDefault(partition, Versioned.NO_EXPIRY));
        }
    }

    /** Returns the expiries of the hashes that exceed the buffer. The output is valid only if they equal {@code assumedExpiries}. */
    Map<Key, Long> finishPass() {
        finishPartition();
        return largeHashExpiries;
    }

    long getWrittenLineCount() {
        return writtenLineCount;
    }

    private void finishPartition() {
        if (!hasField) {
            // The expiry of an empty hash has ended.
            lines.removeIf(line -> PartitionHeader.isHeaderKey(line.key) || PartitionHeader.isTimerKey(line.key));
        }
        if (partition != null && partitionByteCount > maxBufferedBytes && hashExpiry != Versioned.NO_EXPIRY) {
            largeHashExpiries.put(partition, hashExpiry);
        }
        flushLines(hashExpiry);
        partitionByteCount = 0;
        hasField = false;
        hashExpiry = Versioned.NO_EXPIRY;
    }

    private void flushLines(long expiryOfFields) {
        for (Line line : lines) {
            boolean isCovered = PartitionHeader.isFieldKey(line.key) || PartitionHeader.isHeaderKey(line.key);
            JsonLines.writeLine(
                    generator, line.key, line.value, line.expiry, isCovered ? expiryOfFields : Versioned.NO_EXPIRY);
        }
        writtenLineCount += lines.size();
        lines.clear();
    }
}
