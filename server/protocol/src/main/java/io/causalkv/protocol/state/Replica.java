package io.causalkv.protocol.state;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.Invariants;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.Entry;
import io.causalkv.protocol.message.Fence;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.ReplicaPhase;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.Row;
import io.causalkv.protocol.message.SettledBound;
import io.causalkv.protocol.message.ShardLoss;
import io.causalkv.protocol.message.Watermarks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard at one node: its streams, unsettled writes and unmet requirements.
 *
 * <p>When the shard's definition changes or its contents are cleared, a new instance replaces this one. Work in
 * progress that refers to the old instance must then be dropped; see {@link #isReplaced()}.
 */
public final class Replica {
    private final Shard shard;
    private final Member self;
    private final UnsettledTable table = new UnsettledTable();
    private final List<OriginStream> streams = new ArrayList<>();
    /** Requirements whose targets the replica does not hold. A met one leaves only the target's committed flag. */
    private final Set<HeldEntry> unmetRequirements = new LinkedHashSet<>();

    /**
     * The writes from a damaged log, and undecided ones that the watermarks have passed while their rows are missing.
     * Each may be the last copy of a missing row, or may have been aborted. No read sees them.
     */
    private final Set<HeldEntry> retainedWrites = new LinkedHashSet<>();

    private @Nullable Shard predecessorShard;
    private ReplicaPhase phase = ReplicaPhase.EMPTY;
    private boolean suspended;
    private MissedChanges missedChanges = MissedChanges.NONE;
    private ShardLoss loss = ShardLoss.NONE;
    /** At most one part with floors and one without, because their union would have none. */
    private List<MissingRows> missingParts = List.of();

    /** The union of {@link #missingParts}. */
    private MissingRows missingRows = MissingRows.NONE;

    private long missingRowChangeCount;
    private long purgeHorizon;
    private long commonSettledPosition;
    private long checkpointedPosition;

    /** Creates an empty replica. */
    Replica(Shard shard, Member self) {
        this.shard = shard;
        this.self = self;
        for (Member member : shard.members()) {
            if (member.hasStream()) {
                streams.add(new OriginStream(member.nodeId(), table));
            }
        }
    }

    public Shard getShard() {
        return shard;
    }

    /** Returns the shard, under the previous map, whose streams this replica continues; null if it began empty. */
    public @Nullable Shard getPredecessorShard() {
        return predecessorShard;
    }

    /** Returns this node's membership of the shard. */
    public Member getSelf() {
        return self;
    }

    /** Returns the other members that exchange messages. */
    public List<Member> listPeers() {
        return shard.members().stream()
                .filter(member -> member.nodeId() != self.nodeId() && member.isParticipant())
                .toList();
    }

    public UnsettledTable getTable() {
        return table;
    }

    public List<OriginStream> getStreams() {
        return streams;
    }

    public @Nullable OriginStream findStream(int origin) {
        for (int index = 0; index < streams.size(); index++) {
            if (streams.get(index).getOrigin() == origin) {
                return streams.get(index);
            }
        }
        return null;
    }

    public ReplicaPhase getPhase() {
        return phase;
    }

    /** See {@link ReplicaPhase#isInitialized()}. */
    public boolean isInitialized() {
        return phase.isInitialized();
    }

    /** See {@link ReplicaPhase#isCollecting()}. */
    public boolean isCollecting() {
        return phase.isCollecting();
    }

    /** Returns whether the replica's own stream waits, after a start of the node, for the peers' answers. Not logged. */
    public boolean isSuspended() {
        return suspended;
    }

    public void setSuspended(boolean isSuspended) {
        suspended = isSuspended;
    }

    public boolean hasGap() {
        for (int index = 0; index < streams.size(); index++) {
            if (!streams.get(index).getGaps().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    public boolean isReplaced() {
        return phase == ReplicaPhase.REPLACED;
    }

    /** Returns the phase in which the replica, which is not initialized, continues once it has a copy of the shard. */
    public ReplicaPhase getPhaseAfterCopy() {
        return phase == ReplicaPhase.EMPTY && self.hasStream() ? ReplicaPhase.RECOVERING : ReplicaPhase.COLLECTING;
    }

    /** Returns the record that changes the phase. The transition is checked now, so that the log stays replayable. */
    public LogRecord createPhaseChange(ReplicaPhase next) {
        checkTransition(next);
        return new LogRecord.PhaseChanged(shard.id(), phase, next);
    }

    public ShardLoss getLoss() {
        return loss;
    }

    public List<HeldEntry> listRetainedWrites() {
        return List.copyOf(retainedWrites);
    }

    public MissingRows getMissingRows() {
        return missingRows;
    }

    public List<MissingRows> getMissingParts() {
        return missingParts;
    }

    /** Returns a number that changes with {@link #getMissingRows}. */
    public long getMissingRowChangeCount() {
        return missingRowChangeCount;
    }

    /** Returns whether the store has every row that the watermarks cover. */
    public boolean hasAllRows() {
        return missingRows.isEmpty();
    }

    public long getPurgeHorizon() {
        return purgeHorizon;
    }

    /**
     * Returns a position up to which every replica has durably settled every entry. It equals the purge horizon, unless
     * an import holds that back.
     */
    public long getCommonSettledPosition() {
        return Math.max(commonSettledPosition, purgeHorizon);
    }

    /** Returns the lowest {@code complete} watermark, or the lowest start of a gap. */
    public long getMinComplete() {
        long position = Watermarks.SEALED;
        for (OriginStream stream : streams) {
            position = Math.min(position, stream.getGaplessComplete());
        }
        return position;
    }

    /**
     * Returns the highest limit of the stream's origin that the replica can serve: {@code complete}, or the end of the {@link Fence}. A fence may hide a requirement, which needs no acknowledgment. So it counts only as far as the other streams are complete, which meets any such requirement.
     */
    public long getReadablePosition(OriginStream stream) {
        long position = stream.getFence().end();
        for (int index = 0; position > stream.getComplete() && index < streams.size(); index++) {
            if (streams.get(index).getOrigin() != stream.getOrigin()) {
                position = Math.min(position, streams.get(index).getComplete());
            }
        }
        return Math.max(position, stream.getComplete());
    }

    /** Returns what witnesses have listed of the writes that the replica lacks. Not logged. */
    public MissedChanges getMissedChanges() {
        return missedChanges;
    }

    public void setMissedChanges(MissedChanges changes) {
        missedChanges = changes;
    }

    /** Returns the highest limit of the stream's origin that the replica can serve for the partitions that have not changed. */
    public long getListedPosition(OriginStream stream) {
        return Math.max(getReadablePosition(stream), missedChanges.getEnd(stream.getOrigin()));
    }

    /** As {@link #findStreamBehind(Context)}, but ignores the writes that are known to be in other partitions. */
    public @Nullable OriginStream findStreamBehindAt(Context context, long locator) {
        OriginStream behind = findStreamBehind(context);
        if (behind == null || missedChanges.containsLocator(locator)) {
            return behind;
        }
        return streams.stream()
                .filter(stream -> getListedPosition(stream) < context.getLimit(stream.getOrigin()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the fences that still have an effect. */
    List<Fence> listFences() {
        List<Fence> fences = List.of();
        for (int index = 0; index < streams.size(); index++) {
            Fence fence = streams.get(index).getFence();
            if (Math.max(fence.withheld(), fence.end()) > streams.get(index).getComplete()) {
                fences = fences.isEmpty() ? new ArrayList<>() : fences;
                fences.add(fence);
            }
        }
        return fences;
    }

    void raiseFence(Fence change) {
        OriginStream stream = findStream(change.origin());
        if (stream != null) {
            stream.raiseFence(change);
            if (!isInitialized()) {
                stream.resetFence();
            }
        }
    }

    /** Returns a stream whose {@link #getReadablePosition readable position} is below its limit in {@code context}, or null. */
    public @Nullable OriginStream findStreamBehind(Context context) {
        for (int index = 0; index < streams.size(); index++) {
            OriginStream stream = streams.get(index);
            if (stream.getComplete() < context.getTimestamp()
                    && getReadablePosition(stream) < context.getLimit(stream.getOrigin())) {
                return stream;
            }
        }
        return null;
    }

    /** Returns whether the replica has received {@code dot}. Every member holds the whole stream of a former member. */
    public boolean holdsDot(Dot dot) {
        OriginStream stream = findStream(dot.origin());
        return stream == null || stream.holdsDot(dot);
    }

    /**
     * As {@link #holdsDot}, for the target of a requirement. That comes without a map epoch, so its origin may be a
     * joining member whose stream only a newer map has.
     */
    public boolean holdsTarget(Dot target) {
        Member origin = shard.findMember(target.origin());
        return (origin == null || origin.hasStream()) && holdsDot(target);
    }

    public Set<HeldEntry> getUnmetRequirements() {
        return unmetRequirements;
    }

    public List<Watermarks> listWatermarks() {
        return streams.stream().map(OriginStream::getWatermarks).toList();
    }

    public List<SettledBound> listSettledBounds() {
        return streams.stream()
                .map(stream -> new SettledBound(stream.getOrigin(), stream.getSettledBound()))
                .toList();
    }

    /** Returns the unmet requirements, and the unsettled writes above the position that is given for their origin. */
    public List<HeldEntry> listEntries(IntToLongFunction positionByOrigin) {
        var entries = new ArrayList<HeldEntry>();
        streams.forEach(stream -> stream.listWrites(positionByOrigin.applyAsLong(stream.getOrigin()), entries));
        entries.addAll(unmetRequirements);
        return entries;
    }

    public ReplicaStatus getStatus() {
        return new ReplicaStatus(
                shard.id(),
                shard.rangeEpoch(),
                phase,
                loss,
                hasAllRows(),
                checkpointedPosition,
                listWatermarks(),
                purgeHorizon,
                listFences());
    }

    /** Applies the next section of a stream. */
    void applyAppend(PeerMessage.Append append) {
        OriginStream stream = findStream(append.to().origin());
        if (stream == null) {
            return;
        }
        if (!stream.getWatermarks().includes(append.from())) {
            // The append was staged for an instance whose clearing was not applied yet. Its successor has not reopened.
            checkInvariant(
                    isCollecting(),
                    "shard=%d logged an append from received=%d, but has only received=%d",
                    shard.id(),
                    append.from().received(),
                    stream.getReceived());
            return;
        }
        for (Entry entry : append.entries()) {
            addEntry(stream, entry, false);
        }
        List<Long> aborted = append.abortedPositions();
        stream.enterGaps(append.to(), self.nodeId());

        stream.advanceWatermarks(
                append.to(), position -> !aborted.isEmpty() && Collections.binarySearch(aborted, position) >= 0);
        meetRequirements();
    }

    /**
     * Adopts another replica's watermarks, given its entries above this replica's {@code complete} watermarks. An
     * undecided write that the other has decided and does not list was aborted, or has arrived as a row.
     */
    void adoptStreams(List<Watermarks> watermarks, List<HeldEntry> entries) {
        for (Watermarks adopted : watermarks) {
            OriginStream stream = findStream(adopted.origin());
            if (stream != null) {
                stream.enterGaps(adopted, self.nodeId());
                stream.mergeGaps(adopted);
                if (isInitialized()) {
                    stream.commitClosedGaps(adopted);
                }
            }
        }
        for (HeldEntry held : entries) {
            OriginStream stream = findStream(held.origin());
            if (stream != null) {
                addEntry(stream, held.entry(), held.committed());
            }
        }
        for (Watermarks adopted : watermarks) {
            OriginStream stream = findStream(adopted.origin());
            if (stream != null) {
                if (!hasAllRows()) {
                    // Even above the bounds, the source may have replaced a write by a row that is missing here.
                    retainUndecidedWrites(stream, adopted.complete());
                }
                stream.advanceWatermarks(adopted, _ -> true);
            }
        }
        meetRequirements();
    }

    void closeGap(int origin, long end) {
        OriginStream stream = findStream(origin);
        if (stream != null) {
            stream.closeGap(end);
            meetRequirements();
        }
    }

    /**
     * Removes the gaps of an old disk that the source of a copy, which has {@code watermarks}, has passed and does not
     * have. It may never have merged this disk's writes, so only those that it supplies are committed.
     */
    void discardPassedGaps(List<Watermarks> watermarks) {
        for (Watermarks source : watermarks) {
            OriginStream stream = findStream(source.origin());
            if (stream != null) {
                List<HeldEntry> droppedWrites = stream.discardPassedGaps(source);
                retainWrites(hasAllRows() ? List.of() : droppedWrites);
            }
        }
        meetRequirements();
    }

    /** Passes the appends that a damaged log has lost. Their writes count as settled rows, which are missing. */
    void skipTo(Watermarks watermarks) {
        OriginStream stream = findStream(watermarks.origin());
        if (stream != null && !stream.getWatermarks().includes(watermarks)) {
            retainUndecidedWrites(stream, watermarks.complete());
            stream.advanceWatermarks(watermarks, _ -> true);
            stream.raiseSettledBound(watermarks.received());
        }
    }

    void retainWrites(List<HeldEntry> writes) {
        retainedWrites.addAll(writes);
    }

    void releaseRetainedWrites(List<Row> storedRows) {
        if (!retainedWrites.isEmpty()) {
            Set<Map.Entry<Key, Version>> stored = storedRows.stream()
                    .map(row -> Map.entry(row.key(), row.version()))
                    .collect(Collectors.toSet());
            retainedWrites.removeIf(held -> held.entry() instanceof Entry.Write write
                    && stored.contains(Map.entry(write.key(), write.version())));
        }
    }

    private void releaseReplacedWrites() {
        retainedWrites.removeIf(held -> holdsDot(held.toDot())
                && !missingRows.ranges().contains(held.entry().getLocator()));
    }

    private void retainUndecidedWrites(OriginStream stream, long maxPosition) {
        var writes = new ArrayList<HeldEntry>();
        stream.listWrites(stream.getComplete(), writes);
        writes.removeIf(held -> held.committed() || held.entry().position() > maxPosition);
        retainWrites(writes);
    }

    void raiseSettledBounds(List<SettledBound> bounds) {
        for (SettledBound bound : bounds) {
            OriginStream stream = findStream(bound.origin());
            if (stream != null) {
                stream.raiseSettledBound(bound.position());
            }
        }
    }

    void changePhase(ReplicaPhase next) {
        checkTransition(next);
        restorePhase(next);
    }

    /** Takes the phase from a checkpoint, a predecessor or a {@link LogRecord.ReplicaMarked}. */
    void restorePhase(ReplicaPhase restored) {
        phase = restored;
        suspended &= !isCollecting();
        if (!isInitialized()) {
            streams.forEach(OriginStream::resetFence);
            missedChanges = MissedChanges.NONE;
            checkpointedPosition = 0;
            return;
        }
        for (Member member : shard.members()) {
            OriginStream stream = findStream(member.nodeId());
            if (stream != null) {
                stream.advanceWatermarks(
                        new Watermarks(member.nodeId(), member.startPosition(), member.startPosition()), _ -> true);
            }
        }
    }

    void raiseCommonSettledPosition(long position) {
        commonSettledPosition = Math.max(commonSettledPosition, position);
    }

    /** Adds what {@code other} has recorded and accepted. */
    void adoptLoss(ShardLoss other) {
        loss = loss.uniteWith(other);
    }

    /** As {@link #adoptLoss}, but also takes the suspicion of {@code changed}, which comes from this node. */
    void changeLoss(ShardLoss changed) {
        loss = changed.uniteWith(loss);
    }

    void addMissingRows(MissingRows added) {
        Predicate<MissingRows> isSameKind =
                part -> part.floors().isEmpty() == added.floors().isEmpty();
        MissingRows united = missingParts.stream().filter(isSameKind).reduce(added, MissingRows::uniteWith);
        setMissingParts(Stream.concat(missingParts.stream().filter(isSameKind.negate()), Stream.of(united)));
    }

    /** Has no effect on a part whose positions have changed since {@code restored} was requested. */
    void removeMissingRows(MissingRows restored) {
        setMissingParts(missingParts.stream()
                .map(part -> part.hasSamePositions(restored)
                        ? part.withRanges(part.ranges().subtractRanges(restored.ranges()))
                        : part));
    }

    private void setMissingParts(Stream<MissingRows> candidates) {
        List<MissingRows> parts = candidates.filter(part -> !part.isEmpty()).toList();
        if (!parts.equals(missingParts)) {
            missingParts = parts;
            missingRows = parts.stream().reduce(MissingRows.NONE, MissingRows::uniteWith);
            missingRowChangeCount++;
            releaseReplacedWrites();
            // Restored rows are only in the log, and a replay must not merge them after their tombstones are purged.
            checkpointedPosition = 0;
        }
    }

    /** Records that the writes of {@code ranges} up to {@code maxPosition}, and any purge of them, may be lost. */
    void addMissingRanges(LocatorRanges ranges, long maxPosition) {
        List<SettledBound> bounds = streams.stream()
                .map(stream -> new SettledBound(
                        stream.getOrigin(), Math.min(stream.getComplete(), Math.max(maxPosition, purgeHorizon))))
                .toList();
        addMissingRows(new MissingRows(ranges, bounds));
    }

    void raisePurgeHorizon(long position) {
        purgeHorizon = Math.max(purgeHorizon, position);
    }

    void setCheckpointedPosition(long position) {
        checkpointedPosition = isInitialized() && hasAllRows() ? position : 0;
    }

    /** Returns the position up to which every committed write is settled. */
    public long getSettledThrough() {
        return isInitialized() && hasAllRows()
                ? streams.stream()
                        .mapToLong(OriginStream::getSettledThrough)
                        .min()
                        .orElse(0)
                : 0;
    }

    /** Fills this empty replica from its predecessor under an older map, keeping the locators that it still owns. */
    void inheritFrom(Replica old, LocatorSet locators) {
        IntPredicate hasSameStream = origin -> {
            Member member = shard.findMember(origin);
            Member oldMember = old.shard.findMember(origin);
            return member != null
                    && oldMember != null
                    && oldMember.hasStream()
                    && member.joinEpoch() == oldMember.joinEpoch();
        };
        adoptStreams(
                old.listWatermarks().stream()
                        .filter(watermarks -> hasSameStream.test(watermarks.origin()))
                        .toList(),
                old.listEntries(_ -> 0).stream()
                        .filter(held -> hasSameStream.test(held.origin())
                                && locators.contains(held.entry().getLocator()))
                        .toList());
        raiseSettledBounds(old.listSettledBounds());
        // The rows of a dropped stream stay, and a transfer learns only from the bounds that they exist.
        for (OriginStream former : old.streams) {
            if (!hasSameStream.test(former.getOrigin())) {
                streams.forEach(stream -> stream.raiseSettledBound(former.getSettledBound()));
            }
        }
        restorePhase(old.phase);
        loss = old.loss;
        suspended = old.suspended;
        old.listFences().stream()
                .filter(fence -> hasSameStream.test(fence.origin()))
                .forEach(this::raiseFence);
        if (self.hasStream() && !old.self.hasStream()) {
            // A fence from before this member joined did not need its promise.
            for (OriginStream stream : streams) {
                stream.raiseFence(new Fence(stream.getOrigin(), stream.getComplete(), self.startPosition(), 0, 0));
            }
        }
        predecessorShard = old.shard;
        missingParts = old.missingParts;
        missingRows = old.missingRows;
        retainWrites(old.retainedWrites.stream()
                .filter(held -> locators.contains(held.entry().getLocator()))
                .toList());
        purgeHorizon = old.purgeHorizon;
        commonSettledPosition = old.commonSettledPosition;
        checkpointedPosition = Math.min(old.checkpointedPosition, getSettledThrough());
    }

    private void checkTransition(ReplicaPhase next) {
        if (!phase.canChangeTo(next)) {
            throw Invariants.createViolation("shard=%d cannot change from phase=%s to %s", shard.id(), phase, next);
        }
    }

    private void addEntry(OriginStream stream, Entry entry, boolean committed) {
        switch (entry) {
            case Entry.Write write -> stream.addWrite(write, committed);
            case Entry.Requirement requirement ->
                unmetRequirements.add(new HeldEntry(stream.getOrigin(), requirement, true));
        }
    }

    private void meetRequirements() {
        if (!retainedWrites.isEmpty() && hasAllRows()) {
            releaseReplacedWrites();
        }
        if (unmetRequirements.isEmpty()) {
            return;
        }
        unmetRequirements.removeIf(held -> {
            Dot target = ((Entry.Requirement) held.entry()).target();
            if (!holdsTarget(target)) {
                return false;
            }
            OriginStream stream = findStream(target.origin());
            UnsettledWrite write = stream == null ? null : stream.findWrite(target.position());
            if (write != null) {
                table.commitWrite(write);
            }
            return true;
        });
    }
}
