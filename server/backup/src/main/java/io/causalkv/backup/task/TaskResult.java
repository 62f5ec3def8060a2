package io.causalkv.backup.task;

import io.causalkv.backup.repository.Segment;
import io.causalkv.protocol.backup.ExportResult;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link TaskSpec}.
 *
 * @param number as its type defines
 * @param export of an export
 * @param segment of an export that has found rows
 */
public record TaskResult(
        long number,
        @Nullable ExportResult export,
        @Nullable Segment segment) {
    static TaskResult ofNumber(long number) {
        return new TaskResult(number, null, null);
    }
}
