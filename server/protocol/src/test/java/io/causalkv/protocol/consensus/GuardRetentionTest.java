package io.causalkv.protocol.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.model.ClosedGuards;
import io.causalkv.protocol.model.Guard;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GuardRetentionTest {
    private static final Key KEY = Key.of("items", "key");

    private final GuardRetention retention = new GuardRetention();

    @Test
    void dropsGuardsBelowTheHorizon() {
        Guard recent = createGuard(9_000_000);
        retention.addGuard(createGuard(1_000_000));
        retention.addGuard(recent);
        ClosedGuards guards = ClosedGuards.EMPTY.applyChange(retention.takeChange(0));

        assertThat(guards.guards()).hasSize(2);
        assertThat(guards.applyChange(retention.takeChange(5_000_000)))
                .isEqualTo(new ClosedGuards(1_000_000, List.of(recent)));
    }

    @Test
    void replacesTheOldestGuardsOfAFullRegisterByTheFloor() {
        int guardCount = 2 * GuardRetention.MAX_BYTES / createGuard(1).getByteCount();
        ClosedGuards guards = ClosedGuards.EMPTY;
        for (int timestamp = 1; timestamp <= guardCount; timestamp++) {
            retention.addGuard(createGuard(timestamp));
            guards = timestamp % 100 == 0 || timestamp == guardCount
                    ? guards.applyChange(retention.takeChange(0))
                    : guards;
        }

        assertThat(guards.guards().stream().mapToInt(Guard::getByteCount).sum())
                .isBetween(GuardRetention.MAX_BYTES / 2, GuardRetention.MAX_BYTES);
        assertThat(guards.guards().stream().map(Guard::computeMaxTimestamp))
                .isEqualTo(LongStream.rangeClosed(guards.floor() + 1, guardCount)
                        .boxed()
                        .toList());
    }

    @Test
    void comparesNoKeyOfAWriteAboveARetainedGuard() {
        var item = new WriteItem(KEY, new Version(2_000_000, 0), null, Versioned.NO_EXPIRY);
        List<WriteItem> writes = new AbstractList<>() {
            @Override
            public WriteItem get(int index) {
                assertThat(index).isZero();
                return item;
            }

            @Override
            public int size() {
                return 1000;
            }
        };

        assertThat(createGuard(1_000_000).conflictsWith(writes)).isFalse();
    }

    private static Guard createGuard(long maxTimestamp) {
        return new Guard(KEY, 0, List.of(new Guard.Item(1, false, new Version(0, 0), new Version(maxTimestamp, 0))));
    }
}
