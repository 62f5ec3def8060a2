package io.causalkv.client.engine;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the masked fields of one hash by tombstones, which free their space and reach the change feed. It then removes what the
 * header no longer needs, so that no row depends on the timer or on the partition tombstone.
 */
public final class HashSweep {
    /** With the two reserved rows, the tombstones of a page fit one batch. */
    private static final int MAX_PAGE_ITEMS = Limits.MAX_BATCH_ITEMS - 2;

    private final ClientEngine engine;
    private final SessionState session = new SessionState();
    private final long dueMicros;
    private final long settledPosition;
    private final Key headerKey;
    private final Key timerKey;
    private final BooleanSupplier isImportActive;
    private final Runnable onEnd;

    private HashSweep(
            ClientEngine engine,
            Key partition,
            long dueMicros,
            long settledPosition,
            BooleanSupplier isImportActive,
            Runnable onEnd) {
        this.engine = engine;
        this.isImportActive = isImportActive;
        this.onEnd = onEnd;
        this.dueMicros = dueMicros;
        this.settledPosition = settledPosition;
        headerKey = PartitionHeader.createHeaderKey(partition);
        timerKey = PartitionHeader.createTimerKey(partition);
    }

    /**
     * Runs {@code onEnd} after a success or a failure.
     *
     * @param dueMicros a time that the frontier has passed, at which the mask is computed
     * @param settledPosition every replica has all writes of the partition whose write time is at or below it
     * @param isImportActive whether a replica of the partition knows of an unfinished import or restore, which ends the sweep
     */
    public static void sweepHash(
            ClientEngine engine,
            Key partition,
            long dueMicros,
            long settledPosition,
            BooleanSupplier isImportActive,
            Runnable onEnd) {
        var sweep = new HashSweep(engine, partition, dueMicros, settledPosition, isImportActive, onEnd);
        sweep.readReservedRows(rows ->
                sweep.sweepPage(rows.mask, new KeyRange(partition.withSortKey(new byte[] {0}), null)));
    }

    private record ReservedRows(ReadResult header, ReadResult timer, PartitionMask mask) {}

    private void readReservedRows(Consumer<ReservedRows> continuation) {
        engine.getValues(
                session,
                List.of(headerKey, timerKey, PartitionHeader.createTombstoneKey(headerKey)),
                continueWith(rows -> continuation.accept(new ReservedRows(
                        rows.get(0),
                        rows.get(1),
                        PartitionMask.computeMask(toState(rows.get(0)), toState(rows.get(2)), dueMicros)))));
    }

    /** A masked field is absent, unless it has been written again. */
    private void sweepPage(PartitionMask mask, KeyRange range) {
        engine.scanRange(session, range, MAX_PAGE_ITEMS, Request.ScanMode.UNMASKED, continueWith(page -> {
            List<ReadResult> fields = page.items().stream()
                    .filter(item -> mask.masksItem(item.key(), Objects.requireNonNull(item.version())))
                    .toList();
            KeyRange remainingRange = page.remainingRange();
            Runnable continuation = remainingRange == null
                    ? () -> readReservedRows(rows -> resetHeader(rows, mask))
                    : () -> sweepPage(mask, remainingRange);
            deleteFields(fields, continuation);
        }));
    }

    /** The deletion of a receipt also writes its retained copy, so a page may need several transactions. */
    private void deleteFields(List<ReadResult> fields, Runnable continuation) {
        var steps = new ArrayList<Step>();
        int writeCount = 0;
        long byteCount = 0;
        for (ReadResult field : fields) {
            Key key = field.key();
            writeCount++;
            byteCount += Limits.computeBatchItemBytes(key, null);
            if (RetainedReceipts.mustRetain(key, field.value())) {
                writeCount++;
                byteCount += Limits.computeBatchItemBytes(RetainedReceipts.createRetainedKey(key), field.value());
            }
            if (!steps.isEmpty() && !Limits.fitsBatch(writeCount, MAX_PAGE_ITEMS, byteCount)) {
                break;
            }
            steps.add(new Step.Try(List.of(new Condition.Absent(key)), new Step.Delete(key)));
        }
        if (steps.isEmpty()) {
            continuation.run();
        } else {
            runTransaction(
                    new Transaction(List.of(), steps),
                    () -> deleteFields(fields.subList(steps.size(), fields.size()), continuation));
        }
    }

    /** The header keeps its {@code clearedThrough} unless every field up to there has arrived and has been swept. */
    private void resetHeader(ReservedRows rows, PartitionMask sweptMask) {
        long clearedThrough = rows.mask.clearedThrough();
        // No import is active, so an unconfirmed expiry is that of a cancelled one.
        long expiry = rows.mask.getReportedExpiry();
        byte[] value = PartitionHeader.encodeHeader(0, expiry);
        if (clearedThrough > Math.min(settledPosition, sweptMask.clearedThrough())
                || (Arrays.equals(value, rows.header.value()) && rows.timer.expiry() == expiry)) {
            onEnd.run();
            return;
        }
        Condition unchanged = rows.header.isFound()
                ? new Condition.VersionEquals(headerKey, Objects.requireNonNull(rows.header.version()))
                : new Condition.Absent(headerKey);
        // The second condition fails if the expiry has passed, or has been deleted by a newer partition tombstone.
        Transaction reset = value == null
                ? new Transaction(
                        List.of(unchanged), List.of(createTombstoneStep(headerKey), createTombstoneStep(timerKey)))
                : new Transaction(
                        List.of(
                                unchanged,
                                new Condition.PartitionExpiryCompares(
                                        headerKey, Condition.Relation.EQUAL, new Expiration(expiry, false))),
                        List.of(
                                new Step.Put(headerKey, value),
                                new Step.Put(timerKey, new byte[0], new Expiration(expiry, false))));
        runTransaction(reset, onEnd);
    }

    /** A result's version can exceed those of an import that began after the expiry or the deletion, and would delete its items. */
    private void runTransaction(Transaction transaction, Runnable continuation) {
        if (isImportActive.getAsBoolean()) {
            onEnd.run();
        } else {
            var steps = new ArrayList<>(transaction.steps());
            if (FeatureLevels.hasLevel6(Objects.requireNonNull(engine.getMap()))) {
                steps.add(0, new Step.BeginSweep(headerKey));
            }
            engine.runTransaction(
                    session,
                    new Transaction(transaction.conditions(), steps),
                    continueWith(outcome -> continuation.run()));
        }
    }

    private <T> Callback<T> continueWith(Consumer<T> step) {
        return Callback.of(step, failure -> onEnd.run());
    }

    /** Below feature level 6, {@link Step.Delete} leaves an expired row. */
    private static Step createTombstoneStep(Key key) {
        return new Step.Put(key, new byte[0], new Expiration(1, false));
    }

    private static @Nullable Versioned toState(ReadResult row) {
        Version version = row.version();
        return version == null ? null : new WriteItem(row.key(), version, row.value(), row.expiry());
    }
}
