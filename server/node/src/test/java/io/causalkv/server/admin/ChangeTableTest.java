package io.causalkv.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChangeTableTest {
    private static final Shard SHARD = new Shard(0, Shard.NO_PARENT, 0, List.of(Member.createFounder(0)));
    private static final ChangeScope SCOPE = new ChangeScope(100, 0, 2);
    private static final int KEY_COUNT = 500;

    @Test
    void digestsOnlyTheNewestVersionOfEachKeyInAnyOrder() {
        List<DumpEntry> newest = createEntries(300);
        var history = new ArrayList<>(newest);
        IntStream.of(150, 200, 300).forEach(timestamp -> history.addAll(createEntries(timestamp)));
        history.add(createEntry(KEY_COUNT, SCOPE.sinceTimestamp(), new byte[1]));
        Collections.shuffle(history, new Random(1));

        ChangeTable table = createTable(history);

        assertThat(table.listDigests())
                .containsExactlyInAnyOrderElementsOf(createTable(newest).listDigests());
        assertThat(table.listDigests().stream().flatMap(digest -> table.listEntries(digest.getKey()).stream()))
                .containsExactlyInAnyOrderElementsOf(
                        newest.stream().map(ChangeEntry::of).toList());
    }

    @Test
    void keepsTheNewestVersionsOfALargePartition() {
        List<DumpEntry> newest = createItems(300);
        var history = new ArrayList<>(newest);
        history.addAll(createItems(200));
        Collections.shuffle(history, new Random(1));
        List<ChangeEntry> expected = newest.stream()
                .map(ChangeEntry::of)
                .sorted(Comparator.comparingLong(ChangeEntry::keyHash))
                .toList();

        ChangeTable table = createTable(history);

        assertThat(table.listDigests()).singleElement().satisfies(digest -> {
            assertThat(digest.getValue())
                    .isEqualTo(expected.stream()
                            .mapToLong(ChangeEntry::computeDigest)
                            .sum());
            assertThat(table.listEntries(digest.getKey())).isEqualTo(expected);
        });
    }

    @Test
    void distinguishesKeysVersionsValuesAndDeletes() {
        List<DumpEntry> variants = List.of(
                createEntry(0, 200, new byte[0]),
                createEntry(1, 200, new byte[0]),
                createEntry(0, 201, new byte[0]),
                createEntry(0, 200, new byte[1]),
                createEntry(0, 200, null));

        assertThat(variants)
                .extracting(entry ->
                        createTable(List.of(entry)).listDigests().getFirst().getValue())
                .doesNotHaveDuplicates();
    }

    @Test
    void discardsItsEntriesAboveItsLimit() {
        var table = new ChangeTable(SCOPE, _ -> SHARD, KEY_COUNT * 16);

        createEntries(200).forEach(table::mergeEntry);

        assertThat(table.hasOverflowed()).isTrue();
        assertThat(table.listDigests()).isEmpty();
    }

    private static ChangeTable createTable(List<DumpEntry> entries) {
        var table = new ChangeTable(SCOPE, _ -> SHARD, Long.MAX_VALUE);
        entries.forEach(table::mergeEntry);
        return table;
    }

    private static List<DumpEntry> createEntries(long timestamp) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index ->
                        createEntry(index, timestamp, index % 7 == 0 ? null : new byte[] {(byte) (index + timestamp)}))
                .toList();
    }

    private static List<DumpEntry> createItems(long timestamp) {
        return IntStream.range(0, 20_000)
                .mapToObj(index -> DumpEntry.of(
                        Key.of("items", null, "partition", "item" + index),
                        new Version(timestamp, 1),
                        new byte[1],
                        true))
                .toList();
    }

    private static DumpEntry createEntry(int index, long timestamp, byte @Nullable [] value) {
        return DumpEntry.of(Key.of("items", "key" + index), new Version(timestamp, 1), value, true);
    }
}
