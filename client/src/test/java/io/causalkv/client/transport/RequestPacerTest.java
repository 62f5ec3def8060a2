package io.causalkv.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestPacerTest {
    private final MockTicker ticker = Ticker.newMockTicker();
    private final EmbeddedChannel channel =
            EmbeddedChannel.builder().ticker(ticker).build();
    private final RequestPacer pacer = new RequestPacer(channel.eventLoop(), new FrameWriter(channel));

    @Test
    void sendsABurstOnAnIdleConnectionAtOnce() {
        sendPacedRequests(1, 2);
        assertThat(readWrites()).containsExactly(List.of(1L, 2L));

        ticker.advance(RequestPacer.INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        sendPacedRequests(3);
        assertThat(readWrites()).containsExactly(List.of(3L));
    }

    @Test
    void combinesLaterRequestsUntilTheIntervalEnds() {
        for (long id = 1; id <= 3; id++) {
            sendPacedRequests(id);
            channel.runPendingTasks();
        }
        assertThat(readWrites()).containsExactly(List.of(1L));

        ticker.advance(RequestPacer.INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        assertThat(readWrites()).containsExactly(List.of(2L, 3L));

        sendPacedRequests(4);
        assertThat(readWrites()).isEmpty();
        ticker.advance(RequestPacer.INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        assertThat(readWrites()).containsExactly(List.of(4L));
    }

    @Test
    void sendsHeldRequestsBeforeAnUnpacedOne() {
        sendPacedRequests(1);
        channel.runPendingTasks();
        sendPacedRequests(2);

        pacer.sendRequest(new Request.Ping(3));

        assertThat(readWrites()).containsExactly(List.of(1L), List.of(2L, 3L));
    }

    private void sendPacedRequests(long... ids) {
        for (long id : ids) {
            pacer.sendPacedRequest(new Request.Ping(id));
        }
    }

    /** Returns the request ids of each socket write since the last call. */
    private List<List<Long>> readWrites() {
        channel.runScheduledPendingTasks();
        channel.runPendingTasks();
        var writes = new ArrayList<List<Long>>();
        for (ByteBuf chunk = channel.readOutbound(); chunk != null; chunk = channel.readOutbound()) {
            var ids = new ArrayList<Long>();
            while (chunk.isReadable()) {
                ids.add(RequestCodec.readRequest(chunk.readSlice(chunk.readInt()))
                        .id());
            }
            chunk.release();
            writes.add(ids);
        }
        return writes;
    }
}
