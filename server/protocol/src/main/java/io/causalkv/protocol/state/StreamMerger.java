package io.causalkv.protocol.state;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.context.Dot;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Fence;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.SettledBound;
import io.causalkv.protocol.model.Watermarks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Merges appends, transfers and a predecessor's state into the streams and requirements of one {@link Replica}. */
final class StreamMerger {
    private final Replica replica;

    StreamMerger(Replica replica) {
        this.replica = replica;
    }

    /** Applies the next section of a stream. */
    void applyAppend(PeerMessage.Append append) {
        OriginStream stream = replica.findStream(append.to().origin());
        if (stream == null) {
            return;
        }
        if (!stream.getWatermarks().includes(append.from())) {
            // The append was staged for an instance whose clearing was not applied yet. Its successor has not reopened.
            checkInvariant(
                    replica.isCollecting(),
                    "shard=%d logged an append from received=%d, but has only received=%d",
                    replica.getShard().id(),
                    append.from().received(),
                    stream.getReceived());
            return;
        }
        for (Entry entry : append.entries()) {
            addEntry(stream, entry, false);
        }
        List<Long> aborted = append.abortedPositions();
        boolean retainsWrites = !aborted.isEmpty() && !replica.hasAllRows();
        if (retainsWrites) {
            // A collected stream also aborts an acknowledged write that a row has superseded, which may be missing
            // here.
            retainUndecidedWrites(stream, aborted.getLast());
        }
        stream.enterGaps(append.to(), replica.getSelf().nodeId());

        stream.advanceWatermarks(
                append.to(), position -> !aborted.isEmpty() && Collections.binarySearch(aborted, position) >= 0);
        if (retainsWrites) {
            replica.getMissingData().releaseReplacedWrites();
        }
        meetRequirements();
    }

    /**
     * Adopts another replica's watermarks, given its entries above this replica's {@code decidedThrough} watermarks. An
     * undecided write that the other has decided and does not list was aborted, or has arrived as a row.
     */
    void adoptStreams(List<Watermarks> watermarks, List<HeldEntry> entries) {
        for (Watermarks adopted : watermarks) {
            OriginStream stream = replica.findStream(adopted.origin());
            if (stream != null) {
                stream.enterGaps(adopted, replica.getSelf().nodeId());
                stream.mergeGaps(adopted);
                if (replica.isInitialized()) {
                    stream.commitClosedGaps(adopted);
                }
            }
        }
        for (HeldEntry held : entries) {
            OriginStream stream = replica.findStream(held.origin());
            if (stream != null) {
                addEntry(stream, held.entry(), held.committed());
            }
        }
        for (Watermarks adopted : watermarks) {
            OriginStream stream = replica.findStream(adopted.origin());
            if (stream != null) {
                if (replica.getMissingData().mustRetainWrites()) {
                    // Even above the bounds, the source may have replaced a write by a row that is missing here.
                    retainUndecidedWrites(stream, adopted.decidedThrough());
                }
                stream.advanceWatermarks(adopted, _ -> true);
            }
        }
        if (replica.isInitialized()) {
            replica.getMissingData().releaseReplacedWrites();
        }
        meetRequirements();
    }

    void closeGap(int origin, long end) {
        OriginStream stream = replica.findStream(origin);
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
            OriginStream stream = replica.findStream(source.origin());
            if (stream != null) {
                List<HeldEntry> droppedWrites = stream.discardPassedGaps(source);
                replica.getMissingData()
                        .retainWrites(replica.getMissingData().mustRetainWrites() ? droppedWrites : List.of());
            }
        }
        meetRequirements();
    }

    /** Passes the appends that a damaged log has lost. Their writes count as settled rows, which are missing. */
    void skipTo(Watermarks watermarks) {
        OriginStream stream = replica.findStream(watermarks.origin());
        if (stream != null && !stream.getWatermarks().includes(watermarks)) {
            retainUndecidedWrites(stream, watermarks.decidedThrough());
            stream.advanceWatermarks(watermarks, _ -> true);
            stream.raiseSettledBound(watermarks.received());
        }
    }

    void raiseSettledBounds(List<SettledBound> bounds) {
        for (SettledBound bound : bounds) {
            OriginStream stream = replica.findStream(bound.origin());
            if (stream != null) {
                stream.raiseSettledBound(bound.position());
            }
        }
    }

    /** Continues the streams that {@code old}, the predecessor under an older map, has too, for {@code locators}. */
    void inheritStreams(Replica old, LocatorSet locators) {
        adoptStreams(
                old.listWatermarks().stream()
                        .filter(watermarks -> hasSameStream(old, watermarks.origin()))
                        .toList(),
                old.listEntries(_ -> 0).stream()
                        .filter(held -> hasSameStream(old, held.origin())
                                && locators.contains(held.entry().getLocator()))
                        .toList());
        raiseSettledBounds(old.listSettledBounds());
        // The rows of a dropped stream stay, and a transfer learns only from the bounds that they exist.
        for (OriginStream former : old.getStreams()) {
            if (!hasSameStream(old, former.getOrigin())) {
                replica.getStreams().forEach(stream -> stream.raiseSettledBound(former.getSettledBound()));
            }
        }
    }

    void inheritFences(Replica old) {
        old.listFences().stream()
                .filter(fence -> hasSameStream(old, fence.origin()))
                .forEach(replica::raiseFence);
        if (replica.getSelf().hasStream() && !old.getSelf().hasStream()) {
            // A fence from before this member joined did not need its promise.
            for (OriginStream stream : replica.getStreams()) {
                stream.raiseFence(new Fence(
                        stream.getOrigin(),
                        stream.getDecidedThrough(),
                        replica.getSelf().startPosition(),
                        0,
                        0));
            }
        }
    }

    private boolean hasSameStream(Replica old, int origin) {
        Member member = replica.getShard().findMember(origin);
        Member oldMember = old.getShard().findMember(origin);
        return member != null
                && oldMember != null
                && oldMember.hasStream()
                && member.joinEpoch() == oldMember.joinEpoch();
    }

    private void retainUndecidedWrites(OriginStream stream, long maxPosition) {
        var writes = new ArrayList<HeldEntry>();
        stream.listWrites(stream.getDecidedThrough(), writes);
        writes.removeIf(held -> held.committed() || held.entry().position() > maxPosition);
        replica.getMissingData().retainWrites(writes);
    }

    private void addEntry(OriginStream stream, Entry entry, boolean committed) {
        switch (entry) {
            case Entry.Write write -> stream.addWrite(write, committed);
            case Entry.DependencyMarker requirement ->
                replica.getUnmetRequirements().add(new HeldEntry(stream.getOrigin(), requirement, true));
        }
    }

    private void meetRequirements() {
        if (replica.hasAllRows()) {
            replica.getMissingData().releaseReplacedWrites();
        }
        if (replica.getUnmetRequirements().isEmpty()) {
            return;
        }
        replica.getUnmetRequirements().removeIf(held -> {
            Dot target = ((Entry.DependencyMarker) held.entry()).target();
            if (!replica.holdsTarget(target)) {
                return false;
            }
            OriginStream stream = replica.findStream(target.origin());
            if (stream != null) {
                stream.commitWriteAt(target.position());
            }
            return true;
        });
    }
}
