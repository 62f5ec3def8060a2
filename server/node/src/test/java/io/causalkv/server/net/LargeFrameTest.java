package io.causalkv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Frames of large values, with the test as the loop's thread. */
class LargeFrameTest {
    private static final byte[] SMALL_VALUE = {1, 2, 3};

    private final NodeLoop loop = new NodeLoop("unused", EventLoops.createHandlerFactory());
    private final FrameOutput output = new FrameOutput(loop, new StubByteStream(this::receiveChunk, () -> {}));
    private final FrameInput input = new FrameInput();
    private final byte[] largeValue = new byte[1 << 20];

    LargeFrameTest() {
        new Random(1).nextBytes(largeValue);
    }

    @AfterEach
    void stopLoop() {
        input.clear();
        loop.stopLoop();
    }

    @Test
    void sendsLargeFrameOverSeveralIterationsAndKeepsOrder() {
        output.writeFrame(Fields::writeBytes, largeValue);
        output.writeFrame(Fields::writeBytes, SMALL_VALUE);

        loop.flushOutputs();
        assertThat(input.getByteCount()).isLessThan(largeValue.length / 3);
        assertThat(output.getUnsentBytes()).isGreaterThan(largeValue.length / 2);
        for (int iteration = 0; iteration < 4; iteration++) {
            loop.flushOutputs();
        }

        assertThat(input.peekInput().capacity()).isLessThan(largeValue.length * 3 / 2);
        checkReceivedFrames();
    }

    @Test
    void sendsRestOfLargeFrameBeforeClosing() {
        output.writeFrame(Fields::writeBytes, largeValue);
        loop.flushOutputs();
        output.writeFrame(Fields::writeBytes, SMALL_VALUE);

        output.closeStream();

        checkReceivedFrames();
    }

    @Test
    void reservesNoMemoryForLengthAlone() {
        input.addChunk(Unpooled.buffer().writeInt(Limits.MAX_FRAME_BYTES));
        input.addChunk(Unpooled.buffer().writeZero(1000));

        assertThat(input.peekInput().capacity()).isLessThan(10_000);
    }

    private void receiveChunk(ByteBuf chunk) {
        input.addChunk(Unpooled.buffer(chunk.readableBytes()).writeBytes(chunk));
        chunk.release();
    }

    private void checkReceivedFrames() {
        assertThat(output.getUnsentBytes()).isZero();
        assertThat(input.<byte[]>readFrame(Fields::readBytes)).isEqualTo(largeValue);
        assertThat(input.<byte[]>readFrame(Fields::readBytes)).isEqualTo(SMALL_VALUE);
    }
}
