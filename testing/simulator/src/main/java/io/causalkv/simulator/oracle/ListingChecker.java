package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.wire.PartitionSlice;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks one page of a listing, as a causal read of each partition between its start and its end. */
record ListingChecker(
        WriteLedger ledger,
        ReadChecker readChecker,
        String keyspace,
        @Nullable Key start,
        int limit) {
    void checkPage(CausalPast past, PartitionSlice page) {
        Key next = page.next();
        List<Key> pageKeys = ledger.getKeys().stream()
                .filter(key -> keyspace.isEmpty() || key.getKeyspace().equals(keyspace))
                .filter(key ->
                        (start == null || key.compareTo(start) >= 0) && (next == null || key.compareTo(next) < 0))
                .sorted()
                .toList();
        CausalPast initialPast = past.copyPast();
        var remainingItems = new ArrayDeque<>(page.partitions());
        Key lastItem = null;
        for (Key key : pageKeys) {
            CausalPast keyPast = initialPast.copyPast();
            if (lastItem != null && lastItem.isInSamePartition(key)) {
                continue;
            }
            if (!remainingItems.isEmpty() && remainingItems.element().equals(new PartitionSlice.Partition(key, true))) {
                lastItem = remainingItems.remove().key();
                checkPresence(keyPast, key);
            } else {
                readChecker.checkSnapshot(keyPast, List.of(new ReadChecker.Observation.Skipped(key)));
            }
            past.uniteWith(keyPast);
        }
        if (!remainingItems.isEmpty()
                || page.partitions().size() > limit
                || (next != null
                        && (!next.equals(next.toPartition()) || (start != null && next.compareTo(start) <= 0)))) {
            throw new Violation(
                    Violation.Kind.CORRUPT_DATA, "a listing of " + pageKeys + " from " + start + " returned " + page);
        }
    }

    private void checkPresence(CausalPast past, Key key) {
        int keyIndex = ledger.getKeyIndex(key);
        WriteRecord required = past.findNewest(keyIndex);
        List<WriteRecord> candidates = ledger.getWrites(key).stream()
                .filter(write -> write.isLogged() && !write.isDelete())
                .filter(write -> write == required ? !past.isAbsent(keyIndex) : write.isNewerThan(required))
                .toList();
        if (candidates.isEmpty()) {
            throw new Violation(
                    Violation.Kind.STALE_READ,
                    "the listing returned %s, which has no value since %s".formatted(key, required));
        }
        past.addAnyOf(candidates);
    }
}
