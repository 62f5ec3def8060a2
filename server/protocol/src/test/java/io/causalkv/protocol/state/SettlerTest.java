package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.Entry;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.Watermarks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SettlerTest {
    private static final int ORIGIN = 1;

    private final VersionStore store = new StalledHost().toHost().store();
    private final DurableState state = new DurableState(0, StalledHost.MAP, ProtocolConfig.DEFAULT, store);
    private final Settler settler = new Settler(state, DotCoverage.createWithoutHandoffs(state));
    private long position;

    @BeforeEach
    void initializeState() {
        StalledHost.INITIAL_RECORDS.forEach(state::applyRecord);
    }

    @Test
    void keepsUpWithLargeBatches() {
        for (int batch = 0; batch < 10; batch++) {
            applyWrites(1000);
            advanceFrontier();

            assertThat(settler.settleSomeWrites()).isFalse();
            assertThat(state.getUnsettledBytes()).isZero();
        }
    }

    @Test
    void spreadsOneAdvanceOfTheFrontierOverSeveralCalls() {
        applyWrites(1000);
        settler.settleSomeWrites();
        advanceFrontier();

        int callCount = 1;
        while (settler.settleSomeWrites()) {
            callCount++;
        }

        assertThat(callCount).isGreaterThan(4);
        assertThat(state.getUnsettledBytes()).isZero();
    }

    @Test
    void spreadsABacklogOverSeveralCalls() {
        applyWrites(50_000);
        advanceFrontier();

        assertThat(settler.settleSomeWrites()).isTrue();
        assertThat(state.getUnsettledBytes()).isPositive();
    }

    private void applyWrites(int count) {
        var from = new Watermarks(ORIGIN, position, position);
        var entries = new ArrayList<Entry>();
        for (int index = 0; index < count; index++) {
            position += 2;
            entries.add(new Entry.Write(
                    position, Key.of("items", "key"), new Version(position - 1, 1), new byte[1], Context.EMPTY));
        }
        state.applyRecord(
                new PeerMessage.Append(0, 0, from, new Watermarks(ORIGIN, position, position), entries, List.of()));
    }

    private void advanceFrontier() {
        Context frontier = Context.of(0, position);
        state.applyRecord(new LogRecord.FrontierAdvanced(frontier, frontier));
    }
}
