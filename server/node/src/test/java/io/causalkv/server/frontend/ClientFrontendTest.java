package io.causalkv.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.core.wire.WireVersion;
import io.causalkv.server.admission.AdmissionControl;
import io.causalkv.server.admission.MemoryAccount;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.FrameInput;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.net.StubByteStream;
import io.causalkv.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scheduling and shedding, with the test as the loop's thread and with a handler that is slower than the arrivals. */
class ClientFrontendTest {
    private static final long REQUEST_COST_NANOS = 20_000;
    private static final int FLOOD_COUNT = 20_000;

    private long requestCostNanos = REQUEST_COST_NANOS;
    private long prefetchCount;
    private Request lastRequest = new Request.Ping(0);
    private Executor replyExecutor = Runnable::run;
    private LongFunction<Reply> replyFactory = id -> new Reply.Done(id, Context.EMPTY);
    private final NodeLoop loop = new NodeLoop("unused", EventLoops.createHandlerFactory());
    private final ServerMetrics metrics = new ServerMetrics();
    private final AdmissionControl admission =
            AdmissionControl.createControl(ServerLimits.DEFAULT, false, loop, metrics);
    private final ClientFrontend frontend =
            new ClientFrontend(loop, admission, metrics, this::handleSlowly, _ -> prefetchCount++);

    @AfterEach
    void stopLoop() {
        loop.stopLoop();
    }

    @Test
    void returnsToTheLoopAndServesOtherConnectionsDuringFlood() {
        var flooding = new TestClient();
        var other = new TestClient();
        flooding.sendRequests(FLOOD_COUNT, ClientFrontendTest::createRequest);
        other.sendRequests(1, ClientFrontendTest::createRequest);

        runIteration();
        runIteration();

        assertThat(other.replies).singleElement().isInstanceOf(Reply.Done.class);
        assertThat(flooding.replies).isNotEmpty().hasSizeLessThan(FLOOD_COUNT / 10);
        assertThat(admission.scheduler().hasWaitingRequests()).isTrue();
    }

    /** The bound is a minimum, so a pause of the test cannot fail it. */
    @Test
    void servesABacklogForAsLongAsOtherWorkHasTaken() throws InterruptedException {
        new TestClient().sendRequests(FLOOD_COUNT, ClientFrontendTest::createRequest);
        runIteration();
        Thread.sleep(5);

        long startNanos = System.nanoTime();
        runIteration();

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(5_000_000);
        assertThat(admission.scheduler().hasWaitingRequests()).isTrue();
    }

    @Test
    void shedsRequestsThatWaitedTooLongButAnswersPingsAndRecovers() {
        var client = new TestClient();
        client.sendRequests(FLOOD_COUNT, ClientFrontendTest::createRequest);
        client.sendRequests(1, Request.Ping::new);

        while (admission.scheduler().hasWaitingRequests()) {
            runIteration();
        }

        assertThat(client.replies).hasSize(FLOOD_COUNT + 1);
        assertThat(client.replies.getFirst()).isInstanceOf(Reply.Done.class);
        assertThat(client.replies.get(FLOOD_COUNT - 1))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
        assertThat(client.replies.getLast()).isInstanceOf(Reply.Done.class);

        client.sendRequests(1, ClientFrontendTest::createRequest);
        runIteration();
        assertThat(client.replies).hasSize(FLOOD_COUNT + 2).last().isInstanceOf(Reply.Done.class);
    }

    @Test
    void prefetchesNothingForRequestsThatItSheds() {
        var client = new TestClient();
        client.sendRequests(FLOOD_COUNT, ClientFrontendTest::createRequest);

        while (admission.scheduler().hasWaitingRequests()) {
            runIteration();
        }

        long servedCount =
                client.replies.stream().filter(Reply.Done.class::isInstance).count();
        assertThat(servedCount).isLessThan(FLOOD_COUNT);
        assertThat(prefetchCount).isLessThanOrEqualTo(Math.ceilDiv(servedCount, 16));
    }

    @Test
    void shedsNothingAfterOnePauseOfTheProcess() throws InterruptedException {
        var client = new TestClient();
        client.sendRequests(10, ClientFrontendTest::createRequest);

        Thread.sleep(2 * ServerLimits.DEFAULT.maxQueueDelayMillis());
        runIteration();

        assertThat(client.replies).hasSize(10).allMatch(Reply.Done.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource({"100000, 2000000, 1", "100000, 0, 2", "500, 2000000, 2"})
    void defersASecondValueOnlyForADistantClientOfANodeThatBatches(
            long roundTripMicros, long pollIntervalNanos, int expectedReplyCount) throws InterruptedException {
        replyFactory = id -> new Reply.Value(id, Context.EMPTY, null, null, 0);
        loop.setPollInterval(pollIntervalNanos);
        var client = new TestClient(roundTripMicros);
        var heldReplies = new ArrayList<Runnable>();
        replyExecutor = heldReplies::add;
        client.sendRequests(2, ClientFrontendTest::createRequest);
        Thread.sleep(5);
        runIteration();

        // The loop's time stands still until the next iteration.
        for (Runnable reply : heldReplies) {
            reply.run();
            loop.flushOutputs();
        }
        assertThat(client.replies).hasSize(expectedReplyCount);

        Thread.sleep(5);
        runIteration();
        assertThat(client.replies).hasSize(2);
    }

    @Test
    void refusesPagesOfSnapshotsWhileTheMemoryIsExhausted() {
        var item = new Reply.Item(new byte[0], new Version(1, 0), new byte[1 << 20]);
        replyFactory = id -> new Reply.SnapshotPage(2, new Reply.Page(id, Context.EMPTY, List.of(item), null, null));
        var client = new TestClient();
        admission.memory().createCharge(_ -> {}).addBytes(Integer.MAX_VALUE);

        client.sendRequests(1, ClientFrontendTest::createRequest);
        runIteration();

        assertThat(client.replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    @ParameterizedTest
    @CsvSource({"false, OVERLOADED", "true, WRITE_ABORTED"})
    void replacesTheLargeResultOfATransactionWhileTheMemoryIsExhausted(boolean writes, ErrorCode expectedCode) {
        Key key = Key.of("k", "large");
        var item = new WriteItem(key, new Version(1, 0), new byte[1 << 20], Versioned.NO_EXPIRY);
        var result = new StepResult(StepResult.Status.DONE, 1, null, List.of(item));
        var outcome = new TransactionOutcome(true, TransactionOutcome.NO_FALSE_CONDITION, List.of(result), false);
        replyFactory = id -> new Reply.Transacted(id, Context.EMPTY, outcome);
        Transaction transaction =
                Transaction.of(new Step.Read(key), writes ? new Step.Delete(key) : new Step.Read(key));
        var client = new TestClient();
        admission.memory().createCharge(_ -> {}).addBytes(Integer.MAX_VALUE);

        client.sendRequests(1, id -> new Request.Transact(id, transaction, Context.EMPTY));
        runIteration();

        assertThat(client.replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }

    @Test
    void judgesTheDeadlineOfAWriteByItsFirstByte() throws InterruptedException {
        var item = new WriteItem(Key.of("k", "large"), new Version(1, 0), new byte[1000], 2);
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(
                frame, RequestCodec::writeRequest, new Request.Write(1, List.of(item), Context.EMPTY, false, 1));
        var client = new TestClient();
        client.connection.handleChunk(Unpooled.copiedBuffer(frame.readSlice(100)));
        runIteration();
        long startNanos = admission.scheduler().readRunningTime();
        while (admission.scheduler().readRunningTime() - startNanos < 5_000_000) {
            Thread.sleep(1);
            runIteration();
        }

        client.connection.handleChunk(frame);
        runIteration();

        assertThat(lastRequest)
                .isInstanceOfSatisfying(
                        Request.Write.class,
                        write -> assertThat(write.deadlineMicros()).isGreaterThan(5000));
    }

    @Test
    void endsATurnOfSlowRequestsEarly() {
        requestCostNanos = 1_000_000;
        var client = new TestClient();
        client.sendRequests(128, ClientFrontendTest::createRequest);

        runIteration();

        assertThat(client.replies).hasSizeLessThanOrEqualTo(16);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "60000000000, 1"})
    void closesABlockedConnectionOnlyIfTheKernelSendsNothing(long sendIdleNanos, int expectedCloseCount)
            throws InterruptedException {
        var closeCount = new AtomicInteger();
        var stream = new StubByteStream(ByteBuf::release, closeCount::incrementAndGet);
        stream.setBlocked(sendIdleNanos);
        var connection =
                (MemoryAccount.Holder) frontend.acceptConnection(stream, Principal.UNRESTRICTED, WireVersion.LATEST, 0);

        for (int checkCount = 0; checkCount < 2; checkCount++) {
            Thread.sleep(2);
            loop.refreshTime();
            connection.closeIfStalled(1_000_000);
        }

        assertThat(closeCount).hasValue(expectedCloseCount);
    }

    @ParameterizedTest
    @CsvSource({"true, 60000, 0", "false, 60000, 1", "true, 1, 1"})
    void closesAConnectionWithAnIncompleteFrameOnlyIfItIsIdleOrPastTheStallTimeout(
            boolean sendsBytes, int stallTimeoutMillis, int expectedCloseCount) throws InterruptedException {
        var closeCount = new AtomicInteger();
        var limits = new ServerLimits(65_536, 65_536, 128L << 20, 32L << 20, stallTimeoutMillis, 100, 3_400, 1_700);
        AdmissionControl control = AdmissionControl.createControl(limits, false, loop, metrics);
        ByteStream.Listener connection = new ClientFrontend(loop, control, metrics, this::handleSlowly, _ -> {})
                .acceptConnection(
                        new StubByteStream(ByteBuf::release, closeCount::incrementAndGet),
                        Principal.UNRESTRICTED,
                        WireVersion.LATEST,
                        0);
        connection.handleChunk(Unpooled.buffer().writeInt(1000).writeZero(100));
        control.scheduler().serveRequests();

        Thread.sleep(2);
        loop.refreshTime();
        if (sendsBytes) {
            connection.handleChunk(Unpooled.buffer().writeZero(1));
        }
        ((MemoryAccount.Holder) connection).closeIfStalled(1_000_000);

        assertThat(closeCount).hasValue(expectedCloseCount);
    }

    @Test
    void excludesAPauseOfTheLoopFromBothStallTimeouts() throws InterruptedException {
        var closeCount = new AtomicInteger();
        var limits = new ServerLimits(65_536, 65_536, 128L << 20, 32L << 20, 1000, 100, 3_400, 1_700);
        AdmissionControl control = AdmissionControl.createControl(limits, false, loop, metrics);
        var stream = new StubByteStream(ByteBuf::release, closeCount::incrementAndGet);
        stream.setBlocked(60_000_000_000L);
        new ClientFrontend(loop, control, metrics, this::handleSlowly, _ -> {})
                .acceptConnection(stream, Principal.UNRESTRICTED, WireVersion.LATEST, 0)
                .handleChunk(Unpooled.buffer().writeInt(1000).writeZero(100));
        control.scheduler().serveRequests();
        control.memory().closeStalledConnections();

        Thread.sleep(1100);
        loop.refreshTime();
        control.memory().closeStalledConnections();
        assertThat(closeCount).hasValue(0);

        for (int checkCount = 0; checkCount < 100 && closeCount.get() == 0; checkCount++) {
            Thread.sleep(20);
            loop.refreshTime();
            control.scheduler().serveRequests();
            control.memory().closeStalledConnections();
        }
        assertThat(closeCount).hasValue(1);
    }

    private static Request createRequest(long id) {
        return new Request.Compact(id, Context.EMPTY);
    }

    private void runIteration() {
        loop.refreshTime();
        admission.scheduler().serveRequests();
        loop.flushOutputs();
    }

    private void handleSlowly(Request request, Principal principal, Consumer<Reply> onReply) {
        lastRequest = request;
        long endNanos = System.nanoTime() + requestCostNanos;
        while (System.nanoTime() < endNanos) {
            Thread.onSpinWait();
        }
        replyExecutor.execute(() -> onReply.accept(replyFactory.apply(request.id())));
    }

    private final class TestClient {
        final List<Reply> replies = new ArrayList<>();
        private final FrameInput input = new FrameInput();
        private final ByteStream.Listener connection;

        TestClient() {
            this(0);
        }

        TestClient(long roundTripMicros) {
            connection = frontend.acceptConnection(
                    new StubByteStream(this::receiveChunk, () -> fail("the connection was closed")),
                    Principal.UNRESTRICTED,
                    WireVersion.LATEST,
                    roundTripMicros);
        }

        void sendRequests(int count, LongFunction<Request> requestFactory) {
            ByteBuf chunk = Unpooled.buffer();
            for (int id = 1; id <= count; id++) {
                Frames.writeFrame(chunk, RequestCodec::writeRequest, requestFactory.apply(id));
            }
            loop.refreshTime();
            connection.handleChunk(chunk);
        }

        private void receiveChunk(ByteBuf chunk) {
            input.addChunk(chunk);
            while (input.hasFrame(Integer.MAX_VALUE)) {
                replies.add(input.readFrame(ReplyCodec::readReply));
            }
        }
    }
}
