package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.wire.Request;
import io.causalkv.server.security.Right;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One DEL from feature level 6. Each key is deleted by one batch: the string's tombstone and the partition tombstone, which
 * deletes all older fields and their expiry. A scan supplies only the count, and the fields that get a tombstone of their own,
 * so that the change feed delivers their deletion at once. A {@link HashSweep} deletes the others later.
 */
final class AtomicDeletion {
    private static final int MAX_FIELD_COUNT = Limits.MAX_BATCH_ITEMS - 2;
    private static final int MAX_PARALLEL_SCANS = 32;

    /** The batches are sent once their keys have this size. */
    private static final int MAX_PENDING_BYTES = 1 << 20;

    /** An estimate of the heap for a key of a batch, beyond its bytes. */
    private static final int KEY_OVERHEAD_BYTES = 128;

    private final Execution execution;
    private final ArrayDeque<Key> stringKeys;
    private final List<List<Mutation>> pendingBatches = new ArrayList<>();
    private long pendingBytes;
    private long existingCount;

    private AtomicDeletion(Execution execution, List<Key> stringKeys, long existingCount) {
        this.execution = execution;
        this.stringKeys = new ArrayDeque<>(stringKeys);
        this.existingCount = existingCount;
    }

    static void runDel(Execution execution, List<byte[]> arguments) {
        List<Key> keys =
                ReadCommands.listStringKeys(arguments).stream().distinct().toList();
        for (Key key : keys) {
            execution.checkRight(key, Right.WRITE);
            execution.checkRight(key, Right.READ);
        }
        boolean hasLevel6 = execution.tryRequireMasking();
        Map<Boolean, List<Key>> keysByAtomicity = keys.stream()
                .collect(Collectors.partitioningBy(key -> hasLevel6 && PartitionHeader.fitsPartition(key)));
        List<Key> atomicKeys = Objects.requireNonNull(keysByAtomicity.get(true));
        KeyDeletion.deleteKeys(
                execution,
                Objects.requireNonNull(keysByAtomicity.get(false)),
                count -> new AtomicDeletion(execution, atomicKeys, count).advanceDeletion());
    }

    private void advanceDeletion() {
        if (!pendingBatches.isEmpty() && (stringKeys.isEmpty() || pendingBytes >= MAX_PENDING_BYTES)) {
            writeBatches();
        } else if (stringKeys.isEmpty()) {
            execution.finishWith(new RespValue.Numeric(existingCount));
        } else {
            var round = new ArrayList<Key>();
            while (round.size() < MAX_PARALLEL_SCANS && !stringKeys.isEmpty()) {
                round.add(stringKeys.remove());
            }
            execution.runInParallel(round, round.size(), this::prepareBatch, this::advanceDeletion);
        }
    }

    /** The count is unknown if the newest write of the key is unreachable. The batch supersedes that write. */
    private void prepareBatch(Key stringKey, Runnable onDone) {
        MultiBlock block = execution.findBlock();
        Consumer<List<ReadResult>> onItems = items -> {
            List<Key> keys = items.stream().map(ReadResult::key).toList();
            // The sweep moves a receipt before it deletes it.
            List<Key> fieldKeys = items.stream()
                    .filter(item -> !RetainedReceipts.mustRetain(item.key(), item.value()))
                    .map(ReadResult::key)
                    .filter(PartitionHeader::isFieldKey)
                    .limit(MAX_FIELD_COUNT)
                    .toList();
            if (block == null) {
                existingCount += keys.isEmpty() ? 0 : 1;
                addBatch(stringKey, fieldKeys);
            } else {
                existingCount += block.hasItem(keys) ? 1 : 0;
                block.deletePartition(stringKey, fieldKeys);
            }
            onDone.run();
        };
        // The earlier commands of a block delete fewer items than this.
        int limit = Limits.MAX_BATCH_ITEMS + 1;
        execution
                .getEngine()
                .scanRange(
                        execution.getSession(),
                        new KeyRange(stringKey, null),
                        limit,
                        Request.ScanMode.FIRST_FIELD,
                        execution.handleWith(page -> onItems.accept(page.items()), failure -> {
                            if (failure.code() == ErrorCode.REPLICA_BEHIND) {
                                execution.recordUnknownCount();
                                onItems.accept(List.of());
                            } else if (failure.code() == ErrorCode.RECOVERING
                                    || failure.code() == ErrorCode.DATA_LOST) {
                                findRewrittenString(stringKey, failure, onItems);
                            } else {
                                execution.finishWithFailure(failure);
                            }
                        }));
    }

    /** A lost shard refuses scans, but serves a string that was written since the loss. Only that proves that the key exists. */
    private void findRewrittenString(Key stringKey, Failure scanFailure, Consumer<List<ReadResult>> onItems) {
        execution.getEngine().getValue(execution.getSession(), stringKey, execution.handleWith(result -> {
            if (result.value() == null) {
                execution.finishWithFailure(scanFailure);
            } else {
                onItems.accept(List.of(result));
            }
        }));
    }

    private void addBatch(Key stringKey, List<Key> fieldKeys) {
        var batch = new ArrayList<Mutation>();
        batch.add(new Mutation(stringKey, null));
        fieldKeys.forEach(key -> batch.add(new Mutation(key, null)));
        batch.add(new Mutation(PartitionHeader.createTombstoneKey(stringKey), null));
        long byteCount = batch.stream()
                .mapToLong(mutation -> (long) mutation.key().getEncoded().length + KEY_OVERHEAD_BYTES)
                .sum();
        execution.reserveMemory(byteCount);
        pendingBytes += byteCount;
        pendingBatches.add(batch);
    }

    private void writeBatches() {
        List<List<Mutation>> batches = List.copyOf(pendingBatches);
        pendingBatches.clear();
        MutationWriter.applyBatches(execution, batches, () -> {
            execution.releaseMemory(pendingBytes);
            pendingBytes = 0;
            execution.submitStep(this::advanceDeletion);
        });
    }
}
