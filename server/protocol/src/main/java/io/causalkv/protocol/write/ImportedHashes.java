package io.causalkv.protocol.write;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.transaction.EmptiedHashVersions;
import io.causalkv.core.transaction.SweepVersions;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.HeaderVersions;
import io.causalkv.protocol.model.ProvisionalHeaders;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.node.LocalNode;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of an imported hash act as an HSET and an EXPIREAT at the import's start. A header stands for all fields of its hash,
 * so the origin derives the header that it writes from the stored one. See journal/imported-hashes.md.
 *
 * <p>An expiry ends when its hash is empty, and the rows do not show whether that has happened since the import's start. A <em>witness</em>, a
 * live field that is unchanged since then, proves that it has not. Without that proof the origin refuses the header with {@link
 * ErrorCode#WRITE_CONFLICT}. It does so too if a witness arrives after a transaction has found the hash empty. A header stays provisional
 * until the command sends it again with a higher version ({@link HeaderVersions}), which repeats the check for the puts that had missed it.
 * Until then its expiry cannot pass ({@link ProvisionalHeaders}).
 */
public final class ImportedHashes {
    private static final byte[] LOWEST_FIELD = {0};
    private static final int PAGE_LIMIT = 256;

    /** {@link WriteService} parks a write for up to two read waits before it assigns the position. */
    private static final int EXPIRY_MARGIN_READ_WAITS = 3;

    private static final String EMPTIED_REASON = "its expiry ended before the import had brought all of its fields";

    /** The reason of a refusal for a hash without a witness. */
    public static final String CHANGED_REASON = "all of its fields have changed, so it may have been empty";

    private final LocalNode node;
    private final BiConsumer<Request, Consumer<Reply>> readService;
    private final LiveFieldFinder finder;
    private final FieldRemovalFinder removalFinder;

    public ImportedHashes(LocalNode node, BiConsumer<Request, Consumer<Reply>> readService) {
        this.node = node;
        this.readService = readService;
        finder = new LiveFieldFinder(readService);
        removalFinder = new FieldRemovalFinder(node);
    }

    /**
     * Passes {@code request}, or the writes that replace it, to {@code appender}. The origin must have the partition's writes from before
     * all nodes knew the import, as {@link PartitionTombstones} ensures.
     */
    void writeItem(
            Request.Write request, BiConsumer<Request.Write, Consumer<Reply>> appender, Consumer<Reply> onReply) {
        PurgeHold hold = findHold(request);
        if (hold == null) {
            appender.accept(request, onReply);
        } else {
            new Attempt(request, hold, appender, onReply).start();
        }
    }

    /** Returns the import of {@code request} if that is a row of a hash to which replicas apply a mask. */
    private @Nullable PurgeHold findHold(Request.Write request) {
        if (request.context().getMaxPosition() > 0
                || request.isBatch()
                || request.value() == null
                || !node.state().getHolds().admitsVersion(request.version())
                || request.key().getSortKey().length == 0
                || !FeatureLevels.hasLevel6(node.getMap())
                || !PartitionHeader.fitsPartition(request.key())) {
            return null;
        }
        return node.state().getHolds().getActiveHolds().stream()
                .filter(hold -> !hold.isIngestion() && hold.admitsVersion(request.version()))
                .findFirst()
                .orElse(null);
    }

    private final class Attempt {
        private final Request.Write request;
        private final PurgeHold hold;
        private final HeaderVersions versions;
        private final BiConsumer<Request.Write, Consumer<Reply>> appender;
        private final Consumer<Reply> onReply;
        private final Key key;
        private final Key headerKey;
        private @Nullable WriteItem header;
        private @Nullable WriteItem tombstone;

        Attempt(
                Request.Write request,
                PurgeHold hold,
                BiConsumer<Request.Write, Consumer<Reply>> appender,
                Consumer<Reply> onReply) {
            this.request = request;
            this.hold = hold;
            versions = new HeaderVersions(hold);
            this.appender = appender;
            this.onReply = onReply;
            key = request.key();
            headerKey = PartitionHeader.createHeaderKey(key);
        }

        void start() {
            if (PartitionHeader.isTimerKey(key)) {
                readRow(key, this::writeTimer);
            } else if (PartitionHeader.isHeaderKey(key)) {
                readMaskRows(this::checkHeader);
            } else if (PartitionHeader.isFieldKey(key)) {
                readMaskRows(this::writeField);
            } else {
                appender.accept(request, onReply);
            }
        }

        /** An earlier timer stays, because it may start the sweep of masked fields. That sweep moves it to the header's expiry. */
        private void writeTimer(@Nullable WriteItem stored) {
            if (stored != null && stored.expiry() < request.items().getFirst().expiry()) {
                skipItem();
            } else {
                appender.accept(request, onReply);
            }
        }

        /** Ends the expiry of a hash that was emptied before the import. */
        private void writeField() {
            PartitionMask mask = computeMask(0);
            long expiry = mask.pendingExpiry();
            if (wasEmptiedDuringImport()) {
                readRow(key, stored -> writeFieldOfEmptiedHash(stored, mask));
                return;
            }
            if (!mask.hasPendingExpiry() || expiry <= request.version().timestamp() || !hasOlderHeader()) {
                appender.accept(request, onReply);
                return;
            }
            Runnable onField = () -> appender.accept(request, onReply);
            // The finder is fast, but misses the fields once the expiry has passed.
            finder.findField(
                    key,
                    Context.EMPTY,
                    onField,
                    _ -> findField(field -> isCoveredByExpiry(field, mask), onField, () -> writeFirstField(mask)));
        }

        /** V4 may have refused the transaction that marks a hash which is emptied after the import's start, so the origin marks it. */
        private void writeFirstField(PartitionMask mask) {
            removalFinder.findRemoval(
                    request,
                    hold.maxTimestamp(),
                    () -> readRow(key, stored -> markHashAsEmptied(stored, mask)),
                    () -> endExpiry(
                            mask,
                            new Version(hold.minTimestamp(), Long.MIN_VALUE),
                            () -> appender.accept(request, onReply)),
                    onReply);
        }

        /** A superseded field leaves the expiry. The file's header may replace that unconfirmed, so a put must still need a transaction. */
        private void markHashAsEmptied(@Nullable WriteItem stored, PartitionMask mask) {
            if (isFieldSuperseded(stored, mask)) {
                appender.accept(request, onReply);
            } else {
                endExpiry(
                        mask,
                        EmptiedHashVersions.createImportedVersion(hold.minTimestamp()),
                        () -> writeFieldOfEmptiedHash(stored, mask));
            }
        }

        private boolean isFieldSuperseded(@Nullable WriteItem stored, PartitionMask mask) {
            return mask.masksField(request.version())
                    || (stored != null && stored.version().isNewerThan(request.version()));
        }

        /** A field that survives is a witness, and is stored so that a user can set the hash's expiry. */
        private void writeFieldOfEmptiedHash(@Nullable WriteItem stored, PartitionMask mask) {
            if (isFieldSuperseded(stored, mask)) {
                appender.accept(request, onReply);
            } else {
                appendWrite(request, () -> refuseExpiry(EMPTIED_REASON));
            }
        }

        /** {@code version} is below those of the file's lines, so that the file's header can replace it. */
        private void endExpiry(PartitionMask mask, Version version, Runnable onEnded) {
            var write = new Request.Write(
                    request.id(),
                    headerKey,
                    PartitionHeader.encodeHeader(mask.clearedThrough(), Versioned.NO_EXPIRY),
                    version,
                    request.context());
            appendWrite(write, onEnded);
        }

        private void appendWrite(Request.Write write, Runnable onDone) {
            appender.accept(write, reply -> {
                if (reply instanceof Reply.Done) {
                    onDone.run();
                } else {
                    onReply.accept(reply);
                }
            });
        }

        private void checkHeader() {
            long expiry = PartitionHeader.decodeHeader(request.version(), request.value())
                    .expiry();
            if (wasEmptiedDuringImport() && expiry > hold.maxTimestamp()) {
                findField(createWitnessFilter(), () -> refuseExpiry(EMPTIED_REASON), this::skipItem);
            } else if (header != null && isSuperseded(header.version())) {
                skipItem();
            } else if (tombstone != null && tombstone.version().isNewerThan(request.version())) {
                skipItem();
            } else {
                mergeHeader();
            }
        }

        /** An equal provisional header is checked again, and an equal confirmed one is final. */
        private boolean isSuperseded(Version stored) {
            return stored.isNewerThan(request.version())
                    || (!versions.isProvisional(stored) && ImportedVersions.hasSameOrdinal(stored, request.version()));
        }

        private void mergeHeader() {
            PartitionMask mask = computeMask(node.state().getFrontier().getTimestamp());
            long marginMicros = EXPIRY_MARGIN_READ_WAITS * node.config().readWaitMicros();
            PartitionHeader requested = PartitionHeader.decodeHeader(request.version(), request.value());
            PartitionHeader imported = ProvisionalHeaders.removeFlag(requested);
            if (mask.pendingExpiry() <= node.clock().getTimeMicros() + marginMicros) {
                // The frontier could pass that expiry before the write's position, and the fields would return.
                onReply.accept(new Reply.Failure(
                        request.id(),
                        ErrorCode.REPLICA_BEHIND,
                        "the frontier of node " + node.id() + " is about to reach the expiry of the stored hash"));
            } else if (imported.expiry() <= hold.maxTimestamp()) {
                // Such a header only masks the fields that other parts bring. It must delete no stored field.
                findField(
                        field -> field.version().getWriteTime() <= hold.maxTimestamp()
                                && !mask.masksField(field.version())
                                && !isImportedField(field),
                        this::skipItem,
                        () -> writeHeader(Math.max(mask.clearedThrough(), hold.maxTimestamp()), mask.pendingExpiry()));
            } else if (mask.hasPendingExpiry() && hasOlderHeader()) {
                // A put into the emptied hash would have replaced that header, so this one needs no confirmation.
                writeHeader(
                        versions.createConfirmed(request.version()),
                        Math.max(mask.clearedThrough(), imported.clearedThrough()),
                        imported.expiry());
            } else if (!imported.hasExpiry()) {
                replaceHeader(mask, imported);
            } else {
                PartitionHeader written = ProvisionalHeaders.hasFlag(requested)
                                && versions.isProvisional(request.version())
                        ? new PartitionHeader(
                                imported.clearedThrough(), PartitionHeader.UNCONFIRMED_EXPIRY, imported.writeTime())
                        : imported;
                findField(
                        createWitnessFilter(),
                        () -> replaceHeader(mask, written),
                        () -> mergeWithoutWitness(mask, written));
            }
        }

        /** The next put ends the expiry of a hash that is empty. An expiry of the 0.4.0 command that has passed stays, since its fields would return. */
        private void mergeWithoutWitness(PartitionMask mask, PartitionHeader imported) {
            if (mask.hasPassedExpiry() && hasProvisionalExpiry()) {
                skipItem();
                return;
            }
            findField(
                    field -> !mask.masksField(field.version()),
                    () -> withdrawExpiry(mask),
                    () -> replaceHeader(mask, imported));
        }

        private void withdrawExpiry(PartitionMask mask) {
            Runnable refusal = () -> refuseExpiry(CHANGED_REASON);
            if (hasProvisionalExpiry()) {
                byte[] value = PartitionHeader.encodeHeader(mask.clearedThrough(), Versioned.NO_EXPIRY);
                Version base = versions.createWithdrawn();
                Version version =
                        value == null ? base : ImportedVersions.replaceChecksum(base, key, value, Versioned.NO_EXPIRY);
                appendWrite(new Request.Write(request.id(), key, value, version, request.context()), refusal);
            } else {
                refusal.run();
            }
        }

        private void refuseExpiry(String reason) {
            onReply.accept(new Reply.Failure(
                    request.id(),
                    ErrorCode.WRITE_CONFLICT,
                    "the expiry of hash " + key.toPartition() + " is undetermined: " + reason));
        }

        private void replaceHeader(PartitionMask mask, PartitionHeader imported) {
            if (mask.hasPassedExpiry() && mask.passedExpiry() > hold.minTimestamp() && hasOlderHeader()) {
                replaceExpiryThatPassedDuringImport(mask, imported);
            } else {
                writeHeader(Math.max(mask.clearedThrough(), imported.clearedThrough()), imported.expiry());
            }
        }

        private Predicate<Reply.Item> createWitnessFilter() {
            PartitionMask maskAtStart = computeMask(hold.minTimestamp());
            return field ->
                    field.version().getWriteTime() <= hold.maxTimestamp() && !maskAtStart.masksField(field.version());
        }

        private boolean wasEmptiedDuringImport() {
            if (header == null) {
                return false;
            }
            Version version = header.version();
            return EmptiedHashVersions.isEmptiedResult(version)
                    ? version.getWriteTime() > hold.maxTimestamp()
                    : hold.includesVersion(version)
                            && version.equals(EmptiedHashVersions.createImportedVersion(version.timestamp()));
        }

        private boolean hasProvisionalExpiry() {
            return header != null
                    && versions.isProvisional(header.version())
                    && PartitionHeader.decodeHeader(header.version(), header.value())
                            .hasExpiry();
        }

        /** The imported fields outlast that expiry, unless it has deleted a later write, which must stay masked. */
        private void replaceExpiryThatPassedDuringImport(PartitionMask mask, PartitionHeader imported) {
            PartitionMask earlierMask = computeMask(0);
            findField(
                    field -> field.version().getWriteTime() >= hold.minTimestamp()
                            && isCoveredByExpiry(field, earlierMask)
                            && !isImportedField(field),
                    () -> writeHeader(mask.clearedThrough(), imported.expiry()),
                    () -> writeHeader(
                            Math.max(earlierMask.clearedThrough(), hold.minTimestamp() - 1), imported.expiry()));
        }

        private void writeHeader(long clearedThrough, long expiry) {
            writeHeader(request.version(), clearedThrough, expiry);
        }

        /** Two attempts may derive different values, which then have different versions. */
        private void writeHeader(Version base, long clearedThrough, long expiry) {
            byte[] encoded = PartitionHeader.encodeHeader(clearedThrough, expiry);
            byte[] value = encoded == null ? Objects.requireNonNull(request.value()) : encoded;
            Version version = Arrays.equals(value, request.value())
                    ? base
                    : ImportedVersions.replaceChecksum(base, key, value, Versioned.NO_EXPIRY);
            appender.accept(new Request.Write(request.id(), key, value, version, request.context()), onReply);
        }

        private void skipItem() {
            onReply.accept(new Reply.Done(request.id(), request.context()));
        }

        private PartitionMask computeMask(long timeMicros) {
            return PartitionMask.computeMask(header, tombstone, timeMicros);
        }

        /** The header of an unfinished import may precede its fields. */
        private boolean hasOlderHeader() {
            Version version = Objects.requireNonNull(header).version();
            return (version.getWriteTime() < hold.minTimestamp() || SweepVersions.isSweepResult(version))
                    && (version.isResult() || !node.state().getHolds().admitsVersion(version));
        }

        /** The fields of a restore keep their ids, and its cluster had none before. */
        private boolean isImportedField(Reply.Item field) {
            return hold.includesVersion(field.version())
                    && !field.version().isResult()
                    && (versions.isRestore()
                            || ImportedVersions.isImportedVersion(
                                    field.version(), key.withSortKey(field.sortKey()), field.value(), field.expiry()));
        }

        private static boolean isCoveredByExpiry(Reply.Item field, PartitionMask mask) {
            return !mask.masksField(field.version()) && field.version().getWriteTime() < mask.pendingExpiry();
        }

        private void readMaskRows(Runnable onRead) {
            readRow(headerKey, storedHeader -> {
                header = storedHeader;
                if (PartitionHeader.isFieldKey(key) && (storedHeader == null || storedHeader.value() == null)) {
                    onRead.run();
                    return;
                }
                readRow(PartitionHeader.createTombstoneKey(key), storedTombstone -> {
                    tombstone = storedTombstone;
                    onRead.run();
                });
            });
        }

        private void readRow(Key rowKey, Consumer<@Nullable WriteItem> onRow) {
            readService.accept(
                    new Request.Get(request.id(), rowKey, Context.EMPTY, Request.ReadMode.LATEST, true), reply -> {
                        if (reply instanceof Reply.Value row) {
                            Version version = row.version();
                            onRow.accept(
                                    version == null ? null : new WriteItem(rowKey, version, row.value(), row.expiry()));
                        } else {
                            onReply.accept(reply);
                        }
                    });
        }

        /**
         * Searches the stored fields, including the masked ones. Sweeps keep those until the import ends. The context has no caps, so the scan
         * is refused while an unreachable replica may have an acknowledged write, and shows the writes that a cap hides.
         */
        private void findField(Predicate<Reply.Item> filter, Runnable onFound, Runnable onNotFound) {
            findField(LOWEST_FIELD, filter, onFound, onNotFound);
        }

        private void findField(
                byte[] firstSortKey, Predicate<Reply.Item> filter, Runnable onFound, Runnable onNotFound) {
            Context frontier = node.state().getFrontier();
            var scan = new Request.Scan(
                    request.id(),
                    new KeyRange(key.withSortKey(firstSortKey), null),
                    PAGE_LIMIT,
                    Context.of(frontier.getEpoch(), frontier.getTimestamp()).uniteWith(frontier),
                    true,
                    false,
                    Request.Scan.SINGLE_PAGE,
                    Request.ScanMode.UNMASKED);
            readService.accept(scan, reply -> {
                if (!(reply instanceof Reply.Page page)) {
                    onReply.accept(reply);
                } else if (page.items().stream()
                        .anyMatch(item -> !PartitionHeader.isReservedSortKey(item.sortKey()) && filter.test(item))) {
                    onFound.run();
                } else if (page.nextSortKey() == null) {
                    onNotFound.run();
                } else {
                    findField(page.nextSortKey(), filter, onFound, onNotFound);
                }
            });
        }
    }
}
