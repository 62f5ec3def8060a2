package io.causalkv.protocol.merge;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.Ingestions;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.protocol.model.Watermarks;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, as a pure function, which version of one key the members of a lost shard get.
 *
 * <p>The highest version wins, and keeps its timestamp. A version counts as deleted if a source has no value for the key
 * although a {@link DeleteProof} of that source covers it. A tombstone just above it then takes its place. The result is thus
 * always a row that a member merges like any other, in any order with transfers, and any number of times.
 */
public final class KeyMerge {
    private final List<SourceState> sources;
    private final int memberCount;
    private final long lastAcceptanceMicros;
    private final long memberPurgeHorizon;
    private final Ingestions ingestions;
    /** Above every purged delete, and above the members' horizons, so that none purges such a tombstone before all have it. */
    private final long tombstonePosition;

    /** {@code memberIndexes} are those of the members that lack {@code winner}. */
    public record Difference(SourceRow winner, List<Integer> memberIndexes) {}

    /** The first {@code memberCount} of {@code sources} are the members. */
    public KeyMerge(List<SourceState> sources, int memberCount) {
        this.sources = sources;
        this.memberCount = memberCount;
        ingestions = new Ingestions(sources.stream().flatMap(source -> source.ingestions().stream()));
        lastAcceptanceMicros = getStatus(0).loss().acceptedThrough();
        memberPurgeHorizon = IntStream.range(0, memberCount)
                .mapToLong(index -> getStatus(index).purgeHorizon())
                .max()
                .orElseThrow();
        tombstonePosition = 1
                + LongStream.concat(
                                sources.stream()
                                        .flatMap(source -> source.proofs().stream())
                                        .mapToLong(DeleteProof::purgeHorizon),
                                LongStream.of(memberPurgeHorizon))
                        .max()
                        .orElseThrow();
    }

    /** Returns null if no member needs a change. {@code rowsBySource} has the versions of one key at each source. */
    public @Nullable Difference mergeKey(List<List<SourceRow>> rowsBySource) {
        SourceRow winner = null;
        for (int index = 0; index < sources.size(); index++) {
            for (SourceRow row : rowsBySource.get(index)) {
                SourceRow candidate = evaluateRow(row, index < memberCount, rowsBySource);
                if (candidate != null && (winner == null || isPreferred(candidate, winner))) {
                    winner = candidate;
                }
            }
        }
        if (winner == null) {
            return null;
        }
        Row row = winner.row();
        List<Integer> memberIndexes = IntStream.range(0, memberCount)
                .filter(index -> !holdsVersion(index, rowsBySource.get(index), row))
                .boxed()
                .toList();
        return memberIndexes.isEmpty() ? null : new Difference(winner, memberIndexes);
    }

    /**
     * Returns the index of a source with {@code winner} if the members may have deleted and purged that value: only former
     * volumes have it, and no source has its partition intact up to the members' purge horizon.
     */
    OptionalInt findOutdatedSource(Row winner, List<List<SourceRow>> rowsBySource) {
        if (winner.isTombstone()
                || winner.version().getWriteTime() > memberPurgeHorizon
                || sources.stream()
                        .flatMap(source -> streamProofs(source, winner.key()))
                        .anyMatch(proof -> proof.settledThrough() >= memberPurgeHorizon
                                && proof.ranges().contains(winner.key().getLocator()))) {
            return OptionalInt.empty();
        }
        int[] holderIndexes = IntStream.range(0, sources.size())
                .filter(index -> rowsBySource.get(index).stream()
                        .anyMatch(own -> own.row().version().equals(winner.version())))
                .toArray();
        // The operator of a restore has accepted the age of the backup.
        return IntStream.of(holderIndexes)
                        .anyMatch(index ->
                                index < memberCount || sources.get(index).nodeId() == SourceState.NO_NODE)
                ? OptionalInt.empty()
                : OptionalInt.of(holderIndexes[0]);
    }

    /** Returns the version of the tombstone that stands for the purged delete of {@code deleted}. */
    public static Version computeTombstoneVersion(Version deleted) {
        if (deleted.isResult()) {
            return new Version(deleted.timestamp(), deleted.id(), deleted.revision() + 1);
        }
        return new Version(deleted.timestamp() + (deleted.id() == Long.MAX_VALUE ? 1 : 0), deleted.id() + 1);
    }

    /** Returns what {@code row} contributes: itself, a tombstone, or nothing. */
    private @Nullable SourceRow evaluateRow(SourceRow row, boolean isFromMember, List<List<SourceRow>> rowsBySource) {
        boolean isInStream = isFromMember && row.origin() != SourceRow.NO_STREAM;
        if (!isDeleted(row.row(), rowsBySource)) {
            return !isInStream || isSkippedByMember(row, rowsBySource) ? row : null;
        }
        // An undecided entry may be absent because it was aborted. It needs a tombstone only if a stream can still
        // commit it.
        boolean canReturn =
                row.state() != SourceRow.State.UNDECIDED || (isInStream && !isSkippedByMember(row, rowsBySource));
        if (!canReturn
                || hasLaterRevision(row.row().version(), rowsBySource)
                || streamMemberRows(rowsBySource).allMatch(Row::isTombstone)) {
            return null;
        }
        Version version = row.row().isTombstone()
                ? row.row().version()
                : computeTombstoneVersion(row.row().version());
        long position = Math.max(row.row().position(), tombstonePosition);
        return SourceRow.createStored(new Row(row.getKey(), version, null, position, List.of()), row.frontier());
    }

    /** The tombstone for a plain write would also delete the results of transactions that have followed it. */
    private static boolean hasLaterRevision(Version version, List<List<SourceRow>> rowsBySource) {
        return !version.isResult()
                && rowsBySource.stream()
                        .flatMap(List::stream)
                        .map(other -> other.row().version())
                        .anyMatch(other -> other.isResult()
                                && other.timestamp() == version.timestamp()
                                && other.id() == version.id());
    }

    private boolean isDeleted(Row row, List<List<SourceRow>> rowsBySource) {
        // An earlier merge may have given the members a row that a source from before it never had.
        long minSettledThrough =
                streamMemberRows(rowsBySource).anyMatch(held -> held.version().equals(row.version()))
                        ? lastAcceptanceMicros
                        : 0;
        return IntStream.range(0, sources.size())
                .filter(index -> rowsBySource.get(index).stream()
                        .noneMatch(own -> (own.state() == SourceRow.State.STORED
                                        && !own.row().isTombstone())
                                || own.row().version().equals(row.version())))
                .anyMatch(index -> streamProofs(sources.get(index), row.key())
                        .anyMatch(proof -> proof.settledThrough() >= minSettledThrough && proof.coversRow(row)));
    }

    /** Omits the proofs from before a restore of the keyspace of {@code key}, whose rows have older positions. */
    private Stream<DeleteProof> streamProofs(SourceState source, Key key) {
        long ingestionEnd = ingestions.findEnd(key);
        return source.proofs().stream().filter(proof -> proof.settledThrough() > ingestionEnd);
    }

    /** Returns whether a member has passed the entry without it. Otherwise the stream decides and delivers it. */
    private boolean isSkippedByMember(SourceRow entry, List<List<SourceRow>> rowsBySource) {
        return IntStream.range(0, memberCount).anyMatch(index -> {
            Watermarks stream = getStatus(index).findStream(entry.origin());
            return (stream == null || stream.decidedThrough() >= entry.row().position())
                    && !holdsVersion(index, rowsBySource.get(index), entry.row());
        });
    }

    /** A replica that is not initialized may still discard its entries. */
    private boolean holdsVersion(int memberIndex, List<SourceRow> ownRows, Row row) {
        return ownRows.stream()
                .anyMatch(own -> !row.supersedes(own.row())
                        && (own.state() == SourceRow.State.STORED
                                || (own.state() == SourceRow.State.COMMITTED
                                        && own.origin() != SourceRow.NO_STREAM
                                        && getStatus(memberIndex).initialized())));
    }

    private static boolean isPreferred(SourceRow candidate, SourceRow winner) {
        return candidate.row().supersedes(winner.row())
                || (!winner.row().supersedes(candidate.row())
                        && candidate.state().compareTo(winner.state()) < 0);
    }

    private Stream<Row> streamMemberRows(List<List<SourceRow>> rowsBySource) {
        return rowsBySource.stream().limit(memberCount).flatMap(List::stream).map(SourceRow::row);
    }

    private ReplicaStatus getStatus(int memberIndex) {
        return sources.get(memberIndex).getMember().status();
    }
}
