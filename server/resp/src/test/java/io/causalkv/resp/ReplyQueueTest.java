package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.ErrorCode;
import io.causalkv.server.admission.AdmissionControl;
import io.causalkv.server.admission.MemoryAccount;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.security.Principal;
import io.netty.buffer.Unpooled;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each command of a connection's input gets one reply, with the test as the connection. */
@Tag("process")
class ReplyQueueTest implements ReplyQueue.Owner {
    private static final RespValue.ErrorReply OVERLOADED = RespErrors.createError(ErrorCode.OVERLOADED, "no memory");

    private final NodeLoop loop = new NodeLoop("unused", EventLoops.createHandlerFactory());
    private final MemoryAccount memory = AdmissionControl.createControl(
                    ServerLimits.DEFAULT, false, loop, new ServerMetrics())
            .memory();
    private final CommandInput input = new CommandInput((_, _) -> null);
    private final ReplyQueue queue = new ReplyQueue(this, memory, memory.createCharge(_ -> {}));
    private final List<RespValue> sentReplies = new ArrayList<>();
    private final StringBuilder sentHeader = new StringBuilder();
    private final List<RuntimeException> abortCauses = new ArrayList<>();

    @AfterEach
    void stopLoop() {
        loop.stopLoop();
    }

    @Test
    void answersASplitGroupOnceAlthoughTheSessionRefusesItsResult() {
        addInput("GET a\r\nGET b\r\n");
        var grouper = new ReadGrouper(() -> Principal.UNRESTRICTED, input);
        grouper.recordRead(true);
        ReplyQueue.Slot groupSlot = queue.addSlot(2);
        ReadGrouper.Group group = Objects.requireNonNull(grouper.collectGroup(removeCall(), groupSlot));

        group.splitIfFailed(OVERLOADED);
        startCommand().completeSlot(new RespValue.Numeric(1));
        startCommand().completeSlot(new RespValue.Numeric(2));
        groupSlot.completeSlot(group.repeatError(RespErrors.createError(ErrorCode.ISOLATED, "no majority")));

        assertThat(sentReplies).containsExactly(new RespValue.Numeric(1), new RespValue.Numeric(2));
        assertThat(abortCauses).isEmpty();
    }

    @Test
    void sendsNothingOnceTheReplyCountIsWrong() {
        addInput("GET a\r\nGET b\r\n");
        ReplyQueue.Slot first = startCommand();
        ReplyQueue.Slot second = startCommand();

        first.completeSlot(new RespValue.Aggregate(RespValue.Kind.REPLIES, List.of(OVERLOADED, OVERLOADED)));
        second.completeSlot(RespValue.Status.OK);

        assertThat(sentReplies).isEmpty();
        assertThat(abortCauses).hasSize(1);
    }

    @Test
    void abortsAtTheSecondReplyToACommand() {
        addInput("GET a\r\n");
        ReplyQueue.Slot slot = startCommand();

        slot.completeSlot(RespValue.Status.OK);
        slot.completeSlot(OVERLOADED);

        assertThat(sentReplies).containsExactly(RespValue.Status.OK);
        assertThat(abortCauses).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 6})
    void sendsTheHeaderOfAPairOnceAfterProbes(int probeCount) {
        addInput("GET a\r\n");
        ReplyQueue.Slot slot = startCommand();
        queue.sendProbe();
        assertThat(sentHeader).isEmpty();
        slot.declarePairReply();

        for (int count = 0; count < probeCount; count++) {
            queue.sendProbe();
        }
        assertThat(sentHeader).hasSize(Math.min(probeCount, 4));
        slot.completeSlot(RespValue.ofArray(List.of(RespValue.Status.OK, OVERLOADED)));

        assertThat(sentHeader).hasToString("*2\r\n");
        assertThat(sentReplies).containsExactly(RespValue.Status.OK, OVERLOADED);
        assertThat(abortCauses).isEmpty();
    }

    @Test
    void abortsIfAReplyDoesNotMatchItsSentHeader() {
        addInput("GET a\r\n");
        ReplyQueue.Slot slot = startCommand();
        slot.declarePairReply();
        queue.sendProbe();

        slot.completeSlot(OVERLOADED);

        assertThat(sentReplies).isEmpty();
        assertThat(abortCauses).hasSize(1);
    }

    @Test
    void keepsNoReplyThatItHasSent() throws Exception {
        addInput("GET a\r\n");
        ReplyQueue.Slot slot = startCommand();
        slot.completeSlot(new RespValue.Bulk(new byte[1 << 20]));

        var reply = new WeakReference<>(sentReplies.removeFirst());

        TestClusters.waitUntil(() -> {
            System.gc();
            return reply.refersTo(null);
        });
        slot.chargeMemory(1);
        assertThat(queue.getMemoryBytes()).isZero();
    }

    @Test
    void endsTruncatedInputWithItsError() {
        addInput("GET a\r\n*2\r\n$3\r\nGET\r\n$5\r\nab");

        input.truncateInput(OVERLOADED);

        assertThat(removeCall().name()).isEqualTo("GET");
        assertThat(removeCall().command()).isEqualTo(new Command.Refused(OVERLOADED));
        assertThat(input.peekCall()).isNull();
    }

    @Override
    public long getCommandCount() {
        return input.getRemovedCount();
    }

    @Override
    public void sendReply(RespValue reply, int protocolVersion) {
        if (reply instanceof RespValue.Aggregate aggregate) {
            sentReplies.addAll(aggregate.elements());
        } else {
            sentReplies.add(reply);
        }
    }

    @Override
    public void sendHeaderPart(String text) {
        sentHeader.append(text);
    }

    @Override
    public void handleProgress() {}

    @Override
    public void abortConnection(RuntimeException cause) {
        abortCauses.add(cause);
    }

    private void addInput(String text) {
        input.addChunk(Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
    }

    private Call removeCall() {
        assertThat(input.peekCall()).isNotNull();
        return input.removeCall();
    }

    private ReplyQueue.Slot startCommand() {
        ReplyQueue.Slot slot = queue.addSlot(2);
        removeCall();
        return slot;
    }
}
