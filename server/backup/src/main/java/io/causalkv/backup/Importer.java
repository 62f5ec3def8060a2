package io.causalkv.backup;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.BlockSource;
import io.causalkv.backup.load.BulkLoader;
import io.causalkv.backup.load.LoadState;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.protocol.message.PurgeHold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Imports a file of {@link JsonLines}. All items get versions from just before the import first began, so they lose to
 * every later write and delete. The cluster keeps that time in a {@link PurgeHold}, where a later run finds it.
 */
public record Importer(LoadTarget target) {
    private static final int BLOCKS_PER_SAVE = 256;

    /**
     * One of the files of an import that the operator has named.
     *
     * @param index from 0
     */
    public record Part(String importName, int index, int count) {
        public Part {
            PurgeHold.checkName(importName);
            if (index < 0 || index >= count || count > PurgeHold.MAX_PART_COUNT) {
                throw new IllegalArgumentException("part " + (index + 1) + "/" + count
                        + " must satisfy 1 <= NUMBER <= COUNT <= " + PurgeHold.MAX_PART_COUNT);
            }
        }
    }

    /**
     * Begins or continues the import of {@code path}, and passes its number of items to {@code onFinished}. If the
     * process ends before that has returned, the next run only reports the result again.
     *
     * @param part null if the file is the whole import, which is then recognized by the file's contents
     * @throws IllegalArgumentException with the line and the cause, before anything is written, if a line is invalid
     */
    public void importFile(Path path, @Nullable Part part, LongConsumer onFinished) throws IOException {
        try (var file = new JsonLinesFile(path, target::checkKey);
                ClusterHolds holds = target.connectToHolds()) {
            Residency.checkRestrictions(Exporter.readRestrictions(path), target.map(), target.relocatableKeyspaces());
            String fingerprint = "file-" + file.computeFingerprint();
            int partIndex = part == null ? 0 : part.index;
            LoadState state = target.readState(part == null ? fingerprint : part.importName + "." + partIndex);
            PurgeHold sharedHold =
                    part == null ? findUnnamedHold(holds, fingerprint, state) : openNamedHold(holds, part, state);
            PurgeHold hold = sharedHold != null
                    ? sharedHold
                    : createHold(holds, ClusterHolds.createUniqueName(fingerprint + "-"), 1);
            state = state.bindToHold(hold);
            BlockSource source = file.toBlocks(hold.minTimestamp());
            try {
                checkSource(source, fingerprint + " " + Files.getLastModifiedTime(path), state);
            } catch (IllegalArgumentException e) {
                // The corrected file would be another import, and nothing would end this one.
                if (sharedHold == null) {
                    holds.cancelHold(hold);
                    state.deleteState();
                }
                throw e;
            }
            if (!hold.finishedParts().get(partIndex)) {
                new BulkLoader(target, holds, hold, state).loadPart(source, partIndex);
            }
            onFinished.accept(state.getCheck().itemCount());
            state.deleteState();
        }
    }

    private static @Nullable PurgeHold findUnnamedHold(ClusterHolds holds, String fingerprint, LoadState state)
            throws IOException {
        for (PurgeHold hold : holds.listHolds()) {
            boolean isUnreported = hold.isFinished() && hold.name().equals(state.getHoldName());
            if (hold.name().startsWith(fingerprint + "-") && (hold.isActive() || isUnreported)) {
                return hold;
            }
        }
        return null;
    }

    private PurgeHold openNamedHold(ClusterHolds holds, Part part, LoadState state) throws IOException {
        Optional<PurgeHold> existing = holds.listHolds().stream()
                .filter(hold -> hold.name().equals(part.importName))
                .findFirst();
        PurgeHold hold = existing.isPresent() ? existing.get() : createHold(holds, part.importName, part.count);
        if (hold.partCount() != part.count) {
            throw new IllegalArgumentException(
                    "import " + hold.name() + " has " + hold.partCount() + " parts, not " + part.count);
        }
        boolean isPartFinished = hold.finishedParts().get(part.index);
        if (isPartFinished ? !state.hasWritingBegun() : !hold.isActive()) {
            throw new IllegalArgumentException("part %s/%s of import %s is already %s; a new import needs a new name"
                    .formatted(part.index + 1, part.count, hold.name(), isPartFinished ? "finished" : "cancelled"));
        }
        return hold;
    }

    private PurgeHold createHold(ClusterHolds holds, String name, int partCount) throws IOException {
        long maxTimestamp = holds.findTimestampBefore(target.startNanos());
        return holds.createHold(name, maxTimestamp - JsonLinesFile.TIMESTAMP_COUNT, maxTimestamp, partCount);
    }

    /** Parses every block that no earlier run has checked. */
    private void checkSource(BlockSource source, String sourceId, LoadState state) {
        LoadState.Check previous = state.getCheck();
        LoadState.Check check = previous.sourceId().equals(sourceId) ? previous : LoadState.Check.createEmpty(sourceId);
        int[] blockIndexes =
                IntStream.range(check.blockCount(), source.blockCount()).toArray();
        for (BlockSource.Block block : source.readBlocks(blockIndexes)) {
            long blockChecksum = block.items().stream()
                    .mapToLong(item -> item.version().id())
                    .sum();
            check = new LoadState.Check(
                    sourceId,
                    block.index() + 1,
                    check.itemCount() + block.items().size(),
                    check.checksum() + blockChecksum);
            if (!state.hasWritingBegun() && check.blockCount() % BLOCKS_PER_SAVE == 0) {
                state.setCheck(check);
                state.saveState();
            }
            target.progress().reportProgress("Checking", check.itemCount(), Progress.UNKNOWN_TOTAL);
        }
        // A changed line could lose to the version of the same key that an earlier run wrote.
        if (state.hasWritingBegun() && check.checksum() != previous.checksum()) {
            throw new IllegalArgumentException("the file has changed since import " + state.getHoldName()
                    + " began to write it. Supply the original, or run 'causalkv imports cancel "
                    + state.getHoldName() + "'");
        }
        state.setCheck(check);
    }
}
