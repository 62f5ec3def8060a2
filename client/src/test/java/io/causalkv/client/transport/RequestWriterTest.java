package io.causalkv.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestWriterTest {
    private static final long FAILING_ID = 2;

    @ParameterizedTest
    @ValueSource(ints = {10, 1 << 20})
    void refusesOnlyTheRequestForWhichItHasNoMemory(int payloadBytes) {
        var refusals = new ArrayList<Reply.Failure>();
        var writer = new RequestWriter(
                RequestWriterTest::encodeOrFail, (request, refusal) -> refusals.add(refusal), () -> 0);
        var sender = new EmbeddedChannel();
        writer.startWriting(sender);

        for (long id = 1; id <= 3; id++) {
            writer.writeRequest(new Request.Admin(id, "command", new byte[payloadBytes]));
        }
        sender.runPendingTasks();

        assertThat(decodeRequests(sender)).extracting(Request::id).containsExactly(1L, 3L);
        assertThat(refusals).singleElement().satisfies(refusal -> {
            assertThat(refusal.id()).isEqualTo(FAILING_ID);
            assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsAWithdrawnWriteAndLetsNewOnesPassOverdueOnes(boolean isOverdue) {
        var nowNanos = new AtomicLong();
        var writer = new RequestWriter(RequestCodec::writeRequest, (request, refusal) -> {}, nowNanos::get);
        writer.writeRequest(new Request.Ping(0));
        for (long id = 1; id <= 3; id++) {
            writer.writeRequest(
                    new Request.Write(id, Key.of("photos", "1"), new byte[1 << 20], new Version(1, id), Context.EMPTY));
        }

        assertThat(writer.tryWithdrawRequest(2)).isTrue();
        nowNanos.set(isOverdue ? 3_000_000_000L : 0);
        var sender = new EmbeddedChannel();
        writer.startWriting(sender);
        sender.runPendingTasks();

        assertThat(writer.tryWithdrawRequest(1)).isFalse();
        assertThat(decodeRequests(sender))
                .extracting(Request::id)
                .isEqualTo(isOverdue ? List.of(0L, 3L, 1L) : List.of(0L, 1L, 3L));
    }

    private static void encodeOrFail(ByteBuf output, Request request) {
        RequestCodec.writeRequest(output, request);
        if (request.id() == FAILING_ID) {
            throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        }
    }

    private static List<Request> decodeRequests(EmbeddedChannel sender) {
        var requests = new ArrayList<Request>();
        var receiver = new EmbeddedChannel(new FrameDecoder() {
            @Override
            protected void handleFrame(ByteBuf frame) {
                requests.add(Fields.decodeFully(frame, RequestCodec::readRequest));
            }
        });
        receiver.writeInbound(sender.outboundMessages().toArray());
        return requests;
    }
}
