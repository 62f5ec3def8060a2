package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.ShardLoss;
import io.causalkv.protocol.model.Watermarks;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissingDataLossTest {
    @Test
    void retainsAnUndecidedWriteOfARecordedLossUntilTheAcceptance() {
        Member self = Member.createFounder(0);
        var replica = new Replica(new Shard(0, Shard.NO_PARENT, 0, List.of(self, Member.createFounder(1))), self);
        replica.restorePhase(ReplicaPhase.OPEN);
        var write = new HeldEntry(
                1, new Entry.Write(10, Key.of("carts", "alice"), new Version(9, 0), new byte[1], Context.EMPTY), false);
        replica.getMerger().adoptStreams(List.of(new Watermarks(1, 10, 9)), List.of(write));
        replica.adoptLoss(ShardLoss.NONE.recordRange(5, 20));

        replica.getMerger().adoptStreams(List.of(new Watermarks(1, 30, 30)), List.of());
        assertThat(replica.listRetainedWrites()).containsExactly(write);

        replica.adoptLoss(replica.getLoss().acceptThrough(40, LocatorRanges.FULL));
        replica.getMerger().adoptStreams(List.of(new Watermarks(1, 50, 50)), List.of());
        assertThat(replica.listRetainedWrites()).isEmpty();
    }
}
