package io.causalkv.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.ShardLoss;
import io.causalkv.protocol.model.SourceRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks every merge of up to three copies of a history of up to four puts and deletes, or three with results of transactions, with every order of versions against
 * positions. The expected result is the newest write that a copy holds or has purged.
 */
class KeyMergeTest {
    private static final Key KEY = Key.of("carts", "alice");
    private static final int MAX_WRITE_COUNT = 4;
    private static final int MAX_TRANSACTIONAL_WRITE_COUNT = 3;

    /** {@code evidence} is the newest write that the copy holds or has purged. */
    private record Copy(Row row, List<DeleteProof> proofs, Row evidence) {}

    @Test
    void givesEveryMemberTheNewestWriteAlsoAfterAnInterruptedMergeWithoutOneCopy() {
        int caseCount = 0;
        for (List<Row> history : listHistories(List.of())) {
            List<Copy> copies = listCopies(history);
            for (int first = 0; first < copies.size(); first++) {
                for (int second = first; second < copies.size(); second++) {
                    for (int third = second; third < copies.size(); third++) {
                        checkCopies(List.of(copies.get(first), copies.get(second), copies.get(third)));
                        caseCount++;
                    }
                }
            }
        }
        assertThat(caseCount).isGreaterThan(100_000);
    }

    @Test
    void keepsAnImportedRowThatTheProvingSourceHasNotSettled() {
        var imported = new Row(KEY, new Version(5, 0), new byte[1], 30, List.of());
        List<Copy> copies = List.of(
                new Copy(null, List.of(new DeleteProof(LocatorRanges.FULL, 10, 20)), null),
                new Copy(imported, List.of(), imported));

        assertThat(fillCopies(copies)).extracting(Copy::row).containsOnly(imported);
    }

    @Test
    void keepsAResultThatTheStreamsOfALostShardHavePassed() {
        var result = new Row(KEY, new Version(5, 0, 25), new byte[1], 26, List.of());
        List<Copy> copies = List.of(
                new Copy(null, List.of(new DeleteProof(LocatorRanges.FULL, 10, 30, 20)), null),
                new Copy(result, List.of(), result));

        assertThat(fillCopies(copies)).extracting(Copy::row).containsOnly(result);
    }

    @ParameterizedTest
    @CsvSource({"carts,20,true", "carts,19,false", "carts,0,true", "orders,20,false", "orders,0,false"})
    void ignoresAProofOnlyIfItPrecedesARestoreOfTheKeyspace(String keyspace, long endPosition, boolean isKept) {
        var row = new Row(KEY, new Version(5, 0), new byte[1], 6, List.of());
        PurgeHold hold = PurgeHold.createIngestion("backup", "", 15, Set.of(keyspace));
        SourceState member = describeMember(
                new Copy(row, List.of(), row),
                List.of(endPosition == PurgeHold.ACTIVE ? hold : hold.withEnd(endPosition)));
        SourceState backup = SourceState.createForBackup(List.of(10L), 20);

        KeyMerge.Difference difference = new KeyMerge(List.of(member, backup), 1)
                .mergeKey(List.of(List.of(SourceRow.createStored(row, Context.EMPTY)), List.of()));

        assertThat(difference == null).isEqualTo(isKept);
    }

    private static void checkCopies(List<Copy> copies) {
        Version expected = findValueVersion(copies.stream()
                .map(Copy::evidence)
                .filter(Objects::nonNull)
                .reduce(Row::merge)
                .orElse(null));
        var starts = new ArrayList<>(List.of(copies));
        for (int absent = 0; absent < 3; absent++) {
            List<Copy> present = List.of(copies.get((absent + 1) % 3), copies.get((absent + 2) % 3));
            List<Copy> filled = fillCopies(present);
            starts.add(List.of(copies.get(absent), filled.get(0), present.get(1)));
            starts.add(List.of(copies.get(absent), present.get(0), filled.get(1)));
        }
        for (List<Copy> start : starts) {
            for (Copy result : fillCopies(start)) {
                if (!Objects.equals(findValueVersion(result.row()), expected)) {
                    throw new AssertionError(
                            "copies=%s start=%s result=%s expected=%s".formatted(copies, start, result, expected));
                }
            }
        }
    }

    private static List<Copy> fillCopies(List<Copy> copies) {
        KeyMerge.Difference difference = new KeyMerge(
                        copies.stream()
                                .map(copy -> describeMember(copy, List.of()))
                                .toList(),
                        copies.size())
                .mergeKey(copies.stream()
                        .map(copy -> copy.row() == null
                                ? List.<SourceRow>of()
                                : List.of(SourceRow.createStored(copy.row(), Context.EMPTY)))
                        .toList());
        var filled = new ArrayList<>(copies);
        for (int index : difference == null ? List.<Integer>of() : difference.memberIndexes()) {
            Copy copy = copies.get(index);
            filled.set(index, new Copy(Row.merge(copy.row(), difference.winner().row()), copy.proofs(), null));
        }
        return filled;
    }

    private static SourceState describeMember(Copy copy, List<PurgeHold> ingestions) {
        var status = new ReplicaStatus(0, 0, ReplicaPhase.OPEN, ShardLoss.NONE, true, 0, List.of(), 0, List.of());
        return new SourceState(
                0,
                0,
                0,
                copy.proofs(),
                false,
                true,
                new SourceState.MemberState(status, List.of(), true, 0, false, 0),
                ingestions);
    }

    private static Version findValueVersion(Row row) {
        return row == null || row.isTombstone() ? null : row.version();
    }

    private static List<List<Row>> listHistories(List<Row> prefix) {
        boolean hasResult = prefix.stream().anyMatch(row -> row.version().isResult());
        if (prefix.size() == (hasResult ? MAX_TRANSACTIONAL_WRITE_COUNT : MAX_WRITE_COUNT)) {
            return List.of(prefix);
        }
        long position = MAX_WRITE_COUNT + 1L + prefix.size();
        Stream<Version> plainVersions = IntStream.rangeClosed(1, MAX_WRITE_COUNT)
                .filter(timestamp ->
                        prefix.stream().noneMatch(row -> row.version().timestamp() == timestamp))
                .mapToObj(timestamp -> new Version(timestamp, 0));
        Stream<Version> resultVersions = prefix.stream().reduce(Row::merge).stream()
                .filter(_ -> prefix.size() < MAX_TRANSACTIONAL_WRITE_COUNT)
                .map(base -> new Version(base.version().timestamp(), 0, 10 * position));
        return Stream.concat(plainVersions, resultVersions)
                .flatMap(version ->
                        Stream.of(new byte[1], null).map(value -> new Row(KEY, version, value, position, List.of())))
                .flatMap(row -> listHistories(
                        Stream.concat(prefix.stream(), Stream.of(row)).toList())
                        .stream())
                .toList();
    }

    /** Returns the copies from each point of {@code history}, with each valid horizon, and with damage that exposes any row. */
    private static List<Copy> listCopies(List<Row> history) {
        var copies = new ArrayList<>(List.of(new Copy(null, List.of(), null)));
        for (int length = 1; length <= history.size(); length++) {
            Row newest = history.stream().limit(length).reduce(Row::merge).orElseThrow();
            long horizonLimit = history.stream()
                    .skip(length)
                    .mapToLong(row -> row.version().timestamp())
                    .min()
                    .orElse(MAX_WRITE_COUNT + 1);
            for (long horizon = 1; horizon < horizonLimit; horizon++) {
                var proofs = List.of(new DeleteProof(
                        LocatorRanges.FULL, horizon, MAX_WRITE_COUNT + length, 10L * (MAX_WRITE_COUNT + length)));
                copies.add(new Copy(newest, proofs, newest));
                if (newest.isTombstone() && newest.version().timestamp() <= horizon) {
                    copies.add(new Copy(null, proofs, newest));
                }
            }
            copies.add(new Copy(history.get(length - 1), List.of(), history.get(length - 1)));
        }
        return copies;
    }
}
