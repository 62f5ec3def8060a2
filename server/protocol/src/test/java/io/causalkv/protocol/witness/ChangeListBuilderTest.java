package io.causalkv.protocol.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeListBuilderTest {
    private static final int ORIGIN = 1;
    private static final Key KEY = Key.of("items", "key");
    private static final long OVERFLOW_COUNT = (1 << 17) + 1;

    private final DurableState state = new DurableState(
            0,
            StalledHost.MAP,
            ProtocolConfig.DEFAULT,
            new StalledHost().toHost().store());
    private final Replica replica = createReplica(state);
    private final ChangeListBuilder builder =
            new ChangeListBuilder(replica, 7, ProtocolConfig.DEFAULT.maxUnsettledBytes());

    @Test
    void listsWritesAsUndecidedAndThenOnlyThoseThatCommit() {
        appendWrites(2, 0, _ -> KEY, List.of());
        PeerMessage.ChangeList first = extendList();
        assertThat(first.dots()).isEmpty();
        assertThat(first.undecidedDots()).hasSize(2);
        assertThat(first.ranges()).contains(new PeerMessage.StreamRange(ORIGIN, 0, 2));

        appendWrites(2, 2, _ -> KEY, List.of(1L));
        PeerMessage.ChangeList second = extendList();

        assertThat(second.dots()).containsExactly(Dot.forWrite(ORIGIN, 2, KEY));
        assertThat(second.undecidedDots()).isEmpty();
    }

    @Test
    void repeatsUndecidedWritesOnlyAfterAResetOrBeforeLevel5() {
        appendWrites(3, 0, _ -> KEY, List.of());
        extendList();
        appendWrites(4, 1, _ -> KEY, List.of());

        PeerMessage.ChangeList second = extendList();

        assertThat(second.undecidedDots()).map(Dot::position).containsExactly(4L);
        assertThat(second.continuation())
                .isEqualTo(new PeerMessage.ListContinuation(2, List.of(new PeerMessage.StreamRange(ORIGIN, 1, 3))));
        assertThat(extendList().undecidedDots()).isEmpty();
        builder.resetSentCount();
        assertThat(extendList().undecidedDots()).map(Dot::position).containsExactly(2L, 3L, 4L);
        assertThat(builder.createNextPart(false).undecidedDots()).hasSize(3);
    }

    @Test
    void listsAWriteOnceIfADependencyMarkerCommitsItBeforeItsDecision() {
        appendWrites(2, 0, _ -> KEY, List.of());
        extendList();
        Dot target = Dot.forWrite(ORIGIN, 2, KEY);
        state.applyRecord(new PeerMessage.Append(
                0,
                0,
                replica.listWatermarks().get(2),
                new Watermarks(2, 5, 5),
                List.of(new Entry.DependencyMarker(5, target)),
                List.of()));

        PeerMessage.ChangeList second = extendList();
        appendWrites(2, 2, _ -> KEY, List.of());

        assertThat(second.dots()).containsExactly(target);
        assertThat(second.undecidedDots()).map(Dot::position).containsExactly(1L);
        assertThat(extendList().dots()).map(Dot::position).containsExactly(1L);
    }

    @Test
    void replacesAFullListByANewOneWithTheLatestDotOfEachKey() {
        long firstListId = extendList().listId();
        appendWrites(OVERFLOW_COUNT, OVERFLOW_COUNT, _ -> KEY, List.of());

        PeerMessage.ChangeList compacted = extendList();

        assertThat(compacted.dots()).containsExactly(new Dot(ORIGIN, OVERFLOW_COUNT, KEY.getLocator()));
        assertThat(compacted.listId()).isNotEqualTo(firstListId);
    }

    @Test
    void abandonsAFullListOfDistinctKeys() {
        appendWrites(OVERFLOW_COUNT, OVERFLOW_COUNT, position -> Key.of("items", "key" + position), List.of());

        assertThat(builder.tryExtend()).isFalse();
    }

    private static Replica createReplica(DurableState state) {
        StalledHost.INITIAL_RECORDS.forEach(state::applyRecord);
        return state.getReplicas().getFirst();
    }

    private PeerMessage.ChangeList extendList() {
        assertThat(builder.tryExtend()).isTrue();
        return builder.createNextPart(true);
    }

    private void appendWrites(
            long received, long complete, LongFunction<Key> keyByPosition, List<Long> abortedPositions) {
        Watermarks from = replica.listWatermarks().get(ORIGIN);
        List<Entry> entries = LongStream.rangeClosed(from.received() + 1, received)
                .<Entry>mapToObj(position -> new Entry.Write(
                        position, keyByPosition.apply(position), new Version(position - 1, 0), null, Context.EMPTY))
                .toList();
        state.applyRecord(new PeerMessage.Append(
                0, 0, from, new Watermarks(ORIGIN, received, complete), entries, abortedPositions));
    }
}
