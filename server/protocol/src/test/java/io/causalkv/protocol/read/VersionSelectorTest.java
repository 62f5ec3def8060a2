package io.causalkv.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One key with a write at position 100, one at 300 that depends on another origin, and an undecided one at 500. */
class VersionSelectorTest {
    private static final int ORIGIN = 1;
    private static final int OTHER_ORIGIN = 2;
    private static final long NO_WRITE = -1;
    private static final Key KEY = Key.of("items", "key");
    private static final Dot DEPENDENCY =
            new Dot(OTHER_ORIGIN, 250, Key.of("items", "other").getLocator());

    private final DurableState state = new DurableState(
            0,
            StalledHost.MAP,
            ProtocolConfig.DEFAULT,
            new StalledHost().toHost().store());

    @BeforeEach
    void appendWrites() {
        StalledHost.INITIAL_RECORDS.forEach(state::applyRecord);
        List<Entry> entries = List.of(
                createWrite(100, Context.EMPTY),
                createWrite(300, Context.EMPTY.addDot(DEPENDENCY)),
                createWrite(500, Context.EMPTY));
        state.applyRecord(new PeerMessage.Append(
                0, 0, new Watermarks(ORIGIN, 0, 0), new Watermarks(ORIGIN, 500, 499), entries, List.of()));
    }

    @Test
    void showsWriteAheadOfTheViewOnlyAsOptional() {
        assertThat(selectPosition(Context.EMPTY, Context.of(0, 50), false)).isEqualTo(NO_WRITE);
        assertThat(selectPosition(Context.EMPTY, Context.of(0, 50), true)).isEqualTo(100);
    }

    @Test
    void hidesWriteUntilFrontierOrContextCoversItsDependency() {
        assertThat(selectPosition(Context.EMPTY, Context.of(0, 249), true)).isEqualTo(100);
        assertThat(selectPosition(Context.EMPTY, Context.of(0, 250), true)).isEqualTo(300);
        assertThat(selectPosition(Context.EMPTY.addDot(DEPENDENCY), Context.EMPTY, true))
                .isEqualTo(300);
    }

    @Test
    void showsWriteThatTheContextCoversAheadOfTheFrontier() {
        assertThat(selectPosition(Context.of(0, 300), Context.EMPTY, false)).isEqualTo(300);
    }

    @Test
    void showsWriteWhoseDependencyIsAboveCap() {
        Context frontier = Context.of(0, 400, List.of(new Cap(200, NodeSet.of(OTHER_ORIGIN))));

        assertThat(selectPosition(Context.EMPTY, frontier, false)).isEqualTo(300);
    }

    @Test
    void hidesWriteThatDependsOnMoreOfACappedStreamThanTheViewHas() {
        Entry write = createWrite(700, Context.of(0, 600));
        state.applyRecord(new PeerMessage.Append(
                0,
                0,
                new Watermarks(ORIGIN, 500, 499),
                new Watermarks(ORIGIN, 700, 700),
                List.of(write),
                List.of(500L)));
        Context frontier = Context.of(0, 800, List.of(new Cap(550, NodeSet.of(OTHER_ORIGIN))));

        assertThat(selectPosition(Context.EMPTY, frontier, true)).isEqualTo(300);
        assertThat(selectPosition(Context.of(0, 600), frontier, false)).isEqualTo(700);
    }

    @Test
    void showsUndecidedWriteOnlyToContextThatListsIt() {
        Context listing = Context.EMPTY.addDot(new Dot(ORIGIN, 500, KEY.getLocator()));

        assertThat(selectPosition(Context.EMPTY, Context.of(0, 1000), true)).isEqualTo(300);
        assertThat(selectPosition(listing, Context.EMPTY, false)).isEqualTo(500);
    }

    private long selectPosition(Context context, Context frontier, boolean showsOptional) {
        Replica replica = state.getReplicas().getFirst();
        UnsettledWrite write = new VersionSelector(replica, context, frontier).selectWrite(KEY, showsOptional);
        return write == null ? NO_WRITE : write.getPosition();
    }

    private static Entry createWrite(long position, Context dependencies) {
        return new Entry.Write(position, KEY, new Version(position - 1, 0), new byte[1], dependencies);
    }
}
