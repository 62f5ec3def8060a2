package io.causalkv.core.wire;

import io.causalkv.core.TaggedFields;
import io.netty.buffer.ByteBuf;

/**
 * The cluster times, in microseconds, that bound one attempt of a transaction from feature level 6. Each is 0 if absent.
 *
 * @param versionFloorMicros the highest timestamp of the session's indeterminate writes
 * @param deadlineMicros the leader refuses the attempt if its revision would be later
 * @param callStartMicros when the first attempt of the same call began; a floor for the revision
 */
public record AttemptBounds(long versionFloorMicros, long deadlineMicros, long callStartMicros) {
    public static final AttemptBounds NONE = new AttemptBounds(0, 0, 0);

    private static final int VERSION_FLOOR_TAG = 1;
    private static final int DEADLINE_TAG = 2;
    private static final int CALL_START_TAG = 3;

    static void writeBounds(ByteBuf output, AttemptBounds bounds) {
        Fields.writeTaggedFields(
                output,
                TaggedFields.EMPTY
                        .withValue(VERSION_FLOOR_TAG, bounds.versionFloorMicros)
                        .withValue(DEADLINE_TAG, bounds.deadlineMicros)
                        .withValue(CALL_START_TAG, bounds.callStartMicros));
    }

    static AttemptBounds readBounds(ByteBuf input) {
        TaggedFields fields = Fields.readTaggedFields(input);
        return new AttemptBounds(
                fields.getValue(VERSION_FLOOR_TAG), fields.getValue(DEADLINE_TAG), fields.getValue(CALL_START_TAG));
    }
}
