package io.causalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.PeerMessageCodec;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SettledRows;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class MessageCompressionTest {
    private final Random random = new Random(1);
    private boolean enabled = true;
    private final MessageCompressor compressor = new MessageCompressor(() -> enabled);
    private final MessageDecompressor decompressor = new MessageDecompressor();

    @AfterEach
    void closeStreams() {
        compressor.close();
        decompressor.close();
    }

    @Test
    void deliversMessagesOfAllSizesAndContents() {
        for (int index = 0; index < 300; index++) {
            byte[] value = new byte[random.nextInt(1 << random.nextInt(21))];
            if (index % 50 == 49) {
                random.nextBytes(value);
            }
            transferValue(value);
        }
    }

    @Test
    void compressesAValueAgainstEarlierOnes() {
        byte[] value = createRandomBytes(1000);
        assertThat(transferValue(value).length).isGreaterThan(1000);
        assertThat(transferValue(value).length).isLessThan(100);
    }

    @Test
    void pausesWhileValuesAreIncompressibleAndThenResumes() {
        int compressedCount = 0;
        for (int index = 0; index < 1000; index++) {
            compressedCount += isCompressed(transferValue(createRandomBytes(10_000))) ? 1 : 0;
        }
        assertThat(compressedCount).isBetween(1, 15);

        for (int index = 0; index < 500; index++) {
            transferValue(new byte[10_000]);
        }
        assertThat(isCompressed(transferValue(new byte[10_000]))).isTrue();
    }

    @Test
    void sendsThePlainEncodingUntilItIsEnabled() {
        enabled = false;
        assertThat(transferValue(new byte[1000])).isEqualTo(encodePlainly(createMessage(new byte[1000])));
        enabled = true;
        assertThat(isCompressed(transferValue(new byte[1000]))).isTrue();
    }

    @Test
    void refusesATruncatedMessage() {
        byte[] encoded = encodeMessage(createMessage(createRandomBytes(1000)));
        ByteBuf truncated = Unpooled.wrappedBuffer(Arrays.copyOf(encoded, encoded.length - 1));
        assertThatThrownBy(() -> decompressor.readMessage(truncated)).isInstanceOf(InvalidInputException.class);
    }

    @Test
    void refusesBytesThatAreNotAZstdStream() {
        ByteBuf invalid = Unpooled.buffer()
                .writeByte(MessageCompressor.TYPE)
                .writeByte(100)
                .writeZero(50);
        assertThatThrownBy(() -> decompressor.readMessage(invalid)).isInstanceOf(InvalidInputException.class);
    }

    /** Checks that a message with {@code value} arrives unchanged, and returns the bytes that were sent. */
    private byte[] transferValue(byte[] value) {
        PeerMessage message = createMessage(value);
        byte[] encoded = encodeMessage(message);
        PeerMessage decoded = Fields.decodeFully(Unpooled.wrappedBuffer(encoded), decompressor::readMessage);
        assertThat(encodePlainly(decoded)).isEqualTo(encodePlainly(message));
        return encoded;
    }

    private byte[] encodeMessage(PeerMessage message) {
        ByteBuf output = Unpooled.directBuffer().writeInt(0);
        try {
            compressor.writeMessage(output, message);
            return ByteBufUtil.getBytes(output.skipBytes(Integer.BYTES));
        } finally {
            output.release();
        }
    }

    private byte[] createRandomBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }

    private static boolean isCompressed(byte[] encoded) {
        return Byte.toUnsignedInt(encoded[0]) == MessageCompressor.TYPE;
    }

    private static byte[] encodePlainly(PeerMessage message) {
        ByteBuf output = Unpooled.buffer();
        PeerMessageCodec.writeMessage(output, message);
        return ByteBufUtil.getBytes(output);
    }

    private static PeerMessage createMessage(byte[] value) {
        var row = new Row(Key.of("items", "key"), new Version(1, 2), value, 3, List.of());
        return new PeerMessage.DigestReply(0, 0, 0, new SettledRows(Context.EMPTY, List.of(), List.of(row)));
    }
}
