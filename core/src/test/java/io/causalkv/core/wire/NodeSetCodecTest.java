package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Compares the cached codec with the uncached one. There are more sets than slots, so entries collide and are replaced. */
class NodeSetCodecTest {
    private static final int[] MAX_RUN_LENGTHS = {1, 3, 200, 20_000};

    private final Random random = new Random(1);

    @Test
    void writesTheRunsAtAnyDistanceFromTheCapacity() {
        for (int round = 0; round < 5_000; round++) {
            NodeSet nodes = createNodeSet();
            byte[] expected = encodeRuns(nodes);
            for (int repetition = 0; repetition < 2; repetition++) {
                int capacity = 1 + expected.length + random.nextInt(10);
                ByteBuf output = Unpooled.buffer(capacity, capacity).writeByte(7);
                NodeSetCodec.writeNodeSet(output, nodes);

                assertThat(output.readByte()).isEqualTo((byte) 7);
                assertThat(ByteBufUtil.getBytes(output)).isEqualTo(expected);
            }
        }
    }

    @Test
    void returnsTheCachedSetWhateverFollowsItsEncoding() {
        for (int round = 0; round < 5_000; round++) {
            NodeSet nodes = createNodeSet();
            byte[] encoding = encodeRuns(nodes);
            assertThat(NodeSetCodec.readNodeSet(appendRandomBytes(encoding))).isEqualTo(nodes);
            NodeSet cached = NodeSetCodec.readNodeSet(appendRandomBytes(encoding));
            ByteBuf input = appendRandomBytes(encoding);
            NodeSet decoded = NodeSetCodec.readNodeSet(input);

            assertThat(decoded).isEqualTo(nodes);
            assertThat(input.readerIndex()).isEqualTo(encoding.length);
            if (nodes.getByteCount() <= 2048) {
                assertThat(decoded).isSameAs(cached);
            }
        }
    }

    @Test
    void readsATruncatedOrAlteredCopyOfACachedEncodingAsWithoutTheCache() {
        for (int round = 0; round < 5_000; round++) {
            byte[] encoding = encodeRuns(createNodeSet());
            NodeSetCodec.readNodeSet(Unpooled.wrappedBuffer(encoding));
            ByteBuf input = appendRandomBytes(encoding);
            if (random.nextBoolean()) {
                input.writerIndex(random.nextInt(encoding.length));
            } else {
                input.setByte(random.nextInt(encoding.length), random.nextInt(4) * random.nextInt(86));
            }

            assertThat(describeResult(input.duplicate(), NodeSetCodec::readNodeSet))
                    .isEqualTo(describeResult(input.duplicate(), NodeSetCodec::readRuns));
        }
    }

    private static Object describeResult(ByteBuf input, Function<ByteBuf, NodeSet> decoder) {
        try {
            return List.of(decoder.apply(input), input.readerIndex());
        } catch (InvalidInputException | IndexOutOfBoundsException e) {
            return e.getClass();
        }
    }

    private ByteBuf appendRandomBytes(byte[] encoding) {
        byte[] bytes = Arrays.copyOf(encoding, encoding.length + random.nextInt(12));
        for (int index = encoding.length; index < bytes.length; index++) {
            bytes[index] = (byte) random.nextInt();
        }
        return Unpooled.wrappedBuffer(bytes);
    }

    private static byte[] encodeRuns(NodeSet nodes) {
        ByteBuf output = Unpooled.buffer();
        NodeSetCodec.writeRuns(output, nodes);
        return ByteBufUtil.getBytes(output);
    }

    private NodeSet createNodeSet() {
        int maxLength = MAX_RUN_LENGTHS[random.nextInt(MAX_RUN_LENGTHS.length)];
        var bits = new BitSet();
        int start = random.nextBoolean() ? 0 : random.nextInt(maxLength + 1);
        for (int count = random.nextInt(random.nextInt(20) == 0 ? 600 : 12); count > 0; count--) {
            int end = start + 1 + random.nextInt(maxLength);
            if (end <= Limits.MAX_NODE_ID + 1) {
                bits.set(start, end);
            }
            start = end + 1 + random.nextInt(maxLength);
        }
        return NodeSet.copyOf(bits);
    }
}
