package io.causalkv.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.host.Host;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.host.VersionStore.Lookup;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedRowsTest {
    private static final Key FIELD = Key.of("items", "hash").withSortKey(new byte[] {'f'});
    private static final Key HEADER = PartitionHeader.createHeaderKey(FIELD);
    private static final Row LARGE_ROW = createRow(1, Limits.MAX_VALUE_BYTES);

    private final Map<Key, Lookup> cache =
            new HashMap<>(Map.of(PartitionHeader.createTombstoneKey(FIELD), Lookup.ABSENT));
    private final Map<Key, Consumer<Lookup>> pendingLoads = new HashMap<>();
    private int completionCount;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retainsNoLargeValueWhileTheHeaderLoads(boolean isFieldCached) {
        if (isFieldCached) {
            cache.put(FIELD, new Lookup(LARGE_ROW));
        }
        WatchedRows rows = startRead();
        if (!isFieldCached) {
            completeLoad(FIELD, new Lookup(LARGE_ROW));
        }
        assertThat(rows.findRow(MaskSelection.FIELD_INDEX)).isNull();

        completeLoad(HEADER, Lookup.ABSENT);
        assertThat(rows.isLoaded()).isFalse();
        assertThat(completionCount).isZero();

        completeLoad(FIELD, new Lookup(LARGE_ROW));
        assertLoaded(rows, LARGE_ROW);
    }

    @Test
    void keepsARowThatIsMergedDuringTheSecondRead() {
        cache.put(FIELD, new Lookup(LARGE_ROW));
        WatchedRows rows = startRead();
        Row newerRow = createRow(2, 1);

        completeLoad(HEADER, Lookup.ABSENT);
        rows.handleMergedRow(newerRow);
        completeLoad(FIELD, new Lookup(LARGE_ROW));

        assertLoaded(rows, newerRow);
    }

    @Test
    void readsASmallValueOnce() {
        Row smallRow = createRow(1, WatchedRows.MAX_RETAINED_VALUE_BYTES);
        WatchedRows rows = startRead();

        completeLoad(FIELD, new Lookup(smallRow));
        completeLoad(HEADER, Lookup.ABSENT);

        assertLoaded(rows, smallRow);
    }

    private void assertLoaded(WatchedRows rows, Row expected) {
        assertThat(rows.isLoaded()).isTrue();
        assertThat(rows.findRow(MaskSelection.FIELD_INDEX)).isSameAs(expected);
        assertThat(completionCount).isOne();
        assertThat(pendingLoads).isEmpty();
    }

    private void completeLoad(Key key, Lookup lookup) {
        Objects.requireNonNull(pendingLoads.remove(key)).accept(lookup);
    }

    @SuppressWarnings("unchecked") // The second argument of loadRow is a Consumer<Lookup>.
    private WatchedRows startRead() {
        var store = (VersionStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {VersionStore.class}, (_, method, arguments) -> {
                    return switch (method.getName()) {
                        case "findCached" -> cache.get((Key) arguments[0]);
                        case "loadRow" -> pendingLoads.put((Key) arguments[0], (Consumer<Lookup>) arguments[1]);
                        default -> throw new UnsupportedOperationException(method.getName());
                    };
                });
        var stalled = new StalledHost();
        var host = new Host(stalled, (_, _) -> {}, stalled, store, null, new SplittableRandom(1), _ -> {});
        WatchedRows rows = MaskSelection.readRowsWithField(
                LocalNode.create(0, StalledHost.MAP, ProtocolConfig.DEFAULT, host), FIELD);
        rows.loadRows(() -> completionCount++);
        return rows;
    }

    private static Row createRow(long timestamp, int valueBytes) {
        return new Row(FIELD, new Version(timestamp, 0), new byte[valueBytes], timestamp, List.of());
    }
}
