package io.causalkv.checker.history;

import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The offsets of a row's fields, in memory and in the binary format.
 *
 * <p>The header packs, from its highest bit: start time (47 bits, signed), site (10), whether the next row belongs to
 * the same snapshot or batch (1), outcome (2) and type (4). A replica item stores its node in the session field and its replica
 * count in the site field. An export or import stores its token in the version id field.
 */
final class RowLayout {
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT.withOrder(ByteOrder.LITTLE_ENDIAN);

    static final long HEADER = 0;
    static final long TIMESTAMP = 8;
    static final long VERSION_ID = 16;
    static final long SESSION = 24;
    static final long KEY = 28;
    static final long DURATION = 32;
    static final long VALUE_HASH = 36;
    static final long ROW_BYTES = 40;

    static final int TYPE_MASK = 0xF;
    static final int OUTCOME_SHIFT = 4;
    static final int OUTCOME_MASK = 0x3;
    static final long CONTINUED_FLAG = 1 << 6;
    static final int SITE_SHIFT = 7;
    static final int SITE_MASK = 0x3FF;
    static final int START_SHIFT = 17;

    /** Zeroing a new chunk delays the load generator, so chunks are small. */
    static final int CHUNK_SHIFT = 12;

    static final int CHUNK_ROWS = 1 << CHUNK_SHIFT;

    private RowLayout() {}
}
