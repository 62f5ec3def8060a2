package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.model.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UndecidedGapWritesTest {
    @Test
    void agreesWithAListAfterAnySequenceOfChanges() {
        var random = new Random(1);
        var writes = new UndecidedGapWrites();
        var expected = new ArrayList<UnsettledWrite>();
        for (long position = 2; position < 5_000; position++) {
            switch (random.nextInt(expected.isEmpty() ? 3 : 12)) {
                case 0, 1, 2 -> {
                    expected.add(createWrite(position, "p" + random.nextInt(3)));
                    writes.addWrite(expected.getLast());
                }
                case 3, 4 -> expected.remove(random.nextInt(expected.size())).markCommitted(new VersionList());
                case 5 -> writes.removeWrite(expected.remove(random.nextInt(expected.size())));
                case 6 -> assertThat(writes.listWrites()).isEqualTo(expected);
                default ->
                    assertThat(writes.getDots().listDots().stream()
                                    .filter(writes::isUndecided)
                                    .sorted()
                                    .toList())
                            .isEqualTo(
                                    expected.stream().map(UnsettledWrite::toDot).toList());
            }
            assertThat(writes.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }

    private static UnsettledWrite createWrite(long position, String partition) {
        var item = new WriteItem(Key.of("k", partition), new Version(position - 1, 1), new byte[0], Long.MAX_VALUE);
        return new UnsettledWrite(0, new Entry.Write(position, List.of(item), Context.EMPTY));
    }
}
