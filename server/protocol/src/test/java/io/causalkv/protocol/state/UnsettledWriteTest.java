package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.model.Entry;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnsettledWriteTest {
    private final Random random = new Random(1);

    @Test
    void isHiddenExactlyWhileItsDependenciesExceedACapOfARisingFrontier() {
        var item = new WriteItem(Key.of("k", "p"), new Version(30, 1), new byte[0], Versioned.NO_EXPIRY);
        for (int round = 0; round < 2_000; round++) {
            Context dependencies = createContext(random.nextInt(1, 20));
            var write = new UnsettledWrite(0, new Entry.Write(31, List.of(item), dependencies));
            Context frontier = Context.EMPTY;
            for (int timestamp = 1; timestamp < 30; timestamp += random.nextInt(6)) {
                frontier = frontier.uniteWith(createContext(timestamp));

                assertThat(write.isHiddenByCap(frontier))
                        .as("%s under %s", dependencies, frontier)
                        .isEqualTo(frontier.getCaps().stream().anyMatch(dependencies::exceedsCap));
            }
        }
    }

    private Context createContext(int timestamp) {
        return Context.of(0, timestamp, List.of(new Cap(random.nextInt(2 * timestamp), NodeSet.of(random.nextInt(2)))));
    }
}
