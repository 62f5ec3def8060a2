package io.causalkv.storage.log;

import io.causalkv.core.Limits;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a frame, the unit of writing in segments and in the checkpoint file. A frame starts at a block
 * boundary, so a torn write never touches an earlier frame.
 */
final class Frame {
    /** The alignment that direct I/O needs. */
    static final int BLOCK_BYTES = 4096;

    /** The CRC32C of the rest of the header and of the payload. */
    static final int CHECKSUM_OFFSET = 0;

    static final int PAYLOAD_LENGTH_OFFSET = 4;
    /** A random number per log. Clients do not know it, so a stale value in a recycled segment is never a frame. */
    static final int SALT_OFFSET = 8;

    static final int NUMBER_OFFSET = 16;
    static final int HEADER_BYTES = 24;

    /** A frame ends with the record that takes its payload past this size. */
    static final int TARGET_PAYLOAD_BYTES = 1 << 20;

    static final int MAX_BYTES = TARGET_PAYLOAD_BYTES + Limits.MAX_FRAME_BYTES + BLOCK_BYTES;

    private Frame() {}

    /** Returns the size of a frame with its header and padding. */
    static int computeSize(int payloadLength) {
        return (HEADER_BYTES + payloadLength + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }

    static int computeChecksum(ByteBuffer buffer, int frameOffset, int payloadLength) {
        var checksum = new CRC32C();
        checksum.update(buffer.slice(
                frameOffset + PAYLOAD_LENGTH_OFFSET, HEADER_BYTES - PAYLOAD_LENGTH_OFFSET + payloadLength));
        return (int) checksum.getValue();
    }
}
