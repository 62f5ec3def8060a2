package io.causalkv.storage.table;

import java.lang.foreign.MemorySegment;

/**
 * What ties the checksum of a block to its file and position from table format 6, so that a block of another table is damage.
 *
 * @param base a random number of the file, or 0 in format 5
 */
record ChecksumContext(int base) {
    static final ChecksumContext NONE = new ChecksumContext(0);

    static int foldPosition(long position) {
        return (int) position + (int) (position >>> Integer.SIZE);
    }

    int getFormatVersion() {
        return base == 0 ? TableFormat.LEVEL_5_VERSION : TableFormat.LEVEL_6_VERSION;
    }

    int computeChecksum(MemorySegment bytes, long position) {
        int modifier = base == 0 ? 0 : base ^ foldPosition(position);
        return NativeHashes.computeChecksum(bytes) + modifier;
    }
}
