package io.causalkv.protocol.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Dot;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.host.Host;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeListHolderTest {
    private static final int SENDER_ID = 1;
    private static final int PART_DOT_COUNT = 100_000;

    private final StalledHost clock = new StalledHost();
    private final List<PeerMessage> sentMessages = new ArrayList<>();
    private final ChangeListHolder witness = createHolder();

    @Test
    void keepsOnlyThePartsThatFitAndDoesNotAskForTheOthers() {
        for (int shardId = 0; shardId < 8; shardId++) {
            witness.handlePart(SENDER_ID, createPart(shardId, 0, PART_DOT_COUNT));
            witness.handlePart(SENDER_ID, createPart(shardId, PART_DOT_COUNT, 1));
        }
        clock.advanceTime(ProtocolConfig.DEFAULT.failureTimeoutMicros());
        for (int shardId = 0; shardId < 8; shardId++) {
            witness.handleRequest(2, new PeerMessage.ChangeListRequest(shardId, List.of()));
        }

        assertThat(sentMessages)
                .map(message -> ((PeerMessage.ChangeList) message).dots().size())
                .containsExactly(PART_DOT_COUNT + 1, PART_DOT_COUNT + 1);
    }

    @Test
    void keepsUndecidedWritesAcrossConsecutivePartsAndAsksAfterAMissedPart() {
        witness.handlePart(SENDER_ID, createContinuation(1, List.of(), 1, 2));
        witness.handlePart(SENDER_ID, createContinuation(2, List.of(new PeerMessage.StreamRange(SENDER_ID, 1, 2)), 3));
        witness.handlePart(SENDER_ID, createContinuation(4, List.of(new PeerMessage.StreamRange(SENDER_ID, 2, 4)), 5));
        clock.advanceTime(ProtocolConfig.DEFAULT.failureTimeoutMicros());
        witness.handleRequest(2, new PeerMessage.ChangeListRequest(0, List.of()));

        assertThat(sentMessages).hasSize(2).first().isInstanceOf(PeerMessage.ChangeListRequest.class);
        assertThat(((PeerMessage.ChangeList) sentMessages.getLast()).undecidedDots())
                .map(Dot::position)
                .containsExactly(2L, 3L);
    }

    private ChangeListHolder createHolder() {
        Host stalled = clock.toHost();
        var host = new Host(
                clock,
                (_, message) -> sentMessages.add(message.unwrapContent()),
                clock,
                stalled.store(),
                null,
                stalled.random(),
                stalled.events());
        // The budget is 262,144 dots.
        return new ChangeListHolder(
                LocalNode.create(0, StalledHost.MAP, ProtocolConfig.DEFAULT.withMaxUnsettledBytes(32 << 20), host));
    }

    private static PeerMessage.ChangeList createContinuation(
            long partNumber, List<PeerMessage.StreamRange> keptRanges, long... undecidedPositions) {
        List<Dot> undecidedDots = Arrays.stream(undecidedPositions)
                .mapToObj(position -> new Dot(SENDER_ID, position, 0))
                .toList();
        return new PeerMessage.ChangeList(
                0,
                0,
                7,
                0,
                List.of(),
                List.of(),
                undecidedDots,
                new PeerMessage.ListContinuation(partNumber, keptRanges));
    }

    private static PeerMessage.ChangeList createPart(int shardId, int offset, int dotCount) {
        return new PeerMessage.ChangeList(
                shardId,
                0,
                7,
                offset,
                List.of(),
                Collections.nCopies(dotCount, new Dot(SENDER_ID, 1, 0)),
                List.of(),
                null);
    }
}
