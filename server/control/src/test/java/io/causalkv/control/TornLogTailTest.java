package io.causalkv.control;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class TornLogTailTest {
    private static final int PAYLOAD_BYTES = 1200;
    private static final int ENTRY_BYTES = 2 + PAYLOAD_BYTES + Integer.BYTES;
    private static final int SECOND_OFFSET = 8 + ENTRY_BYTES;
    private static final int END_OFFSET = SECOND_OFFSET + ENTRY_BYTES;
    private static final int SEGMENT_BYTES = 4096;

    @Test
    void findsAnEntryThatEndsAtAnyByte() {
        for (int length = SECOND_OFFSET + 1; length < END_OFFSET; length++) {
            byte[] written = Arrays.copyOf(createSegment(), length);

            assertThat(TornLogTail.findTornEntry(written)).isEqualTo(SECOND_OFFSET);
            assertThat(TornLogTail.findTornEntry(Arrays.copyOf(written, SEGMENT_BYTES)))
                    .isEqualTo(SECOND_OFFSET);
        }
    }

    @Test
    void acceptsAnUnwrittenSectorOnlyInTheLastEntry() {
        byte[] segment = createSegment();

        Arrays.fill(segment, 1536, 2048, (byte) 0);
        assertThat(TornLogTail.findTornEntry(segment)).isEqualTo(SECOND_OFFSET);

        Arrays.fill(segment, 512, 1024, (byte) 0);
        assertThat(TornLogTail.findTornEntry(segment)).isEqualTo(SEGMENT_BYTES);
    }

    @Test
    void keepsEveryEntryAfterAFlippedBit() {
        for (int bitIndex = 0; bitIndex < END_OFFSET * Byte.SIZE; bitIndex++) {
            byte[] segment = createSegment();
            segment[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertThat(TornLogTail.findTornEntry(segment))
                    .as("bitIndex=%s", bitIndex)
                    .isEqualTo(SEGMENT_BYTES);
        }
    }

    private static byte[] createSegment() {
        byte[] segment = new byte[SEGMENT_BYTES];
        ByteBuf output = Unpooled.wrappedBuffer(segment).clear().writeBytes("RaftLog1".getBytes(US_ASCII));
        while (output.writerIndex() < END_OFFSET) {
            int offset = output.writerIndex();
            Fields.writeString(output, "x".repeat(PAYLOAD_BYTES));
            var checksum = new CRC32C();
            checksum.update(segment, offset, output.writerIndex() - offset);
            output.writeInt((int) checksum.getValue());
        }
        return segment;
    }
}
