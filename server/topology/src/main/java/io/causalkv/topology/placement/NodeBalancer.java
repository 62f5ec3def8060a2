package io.causalkv.topology.placement;

import io.causalkv.core.Locator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Spreads the keys of one home evenly over the nodes of one site, splitting drafts where needed.
 *
 * <p>A node's <em>lane</em> is its rank within its site. Drafts go to the same lane at every site where possible, so
 * that a node has one peer per site however large the cluster is. Data moves only from a removed node or to an
 * underloaded one.
 */
final class NodeBalancer {
    /** Shards never merge, so a node gains or releases its share in at most about this many parts. */
    private static final int MAX_TRANSFER_COUNT = 6;

    private final int siteId;
    private final List<Integer> nodeIds;
    private final Map<Integer, Integer> lanesByNodeId;
    private final List<ShardDraft> drafts;
    private final int laneOffset;
    private final long[] loads;
    private final long quota;
    private final long minTransfer;
    /** An error of this many hashes is accepted instead of splitting a draft. */
    private final long tolerance;
    /** No transfer takes a node below this load, so balancing a second time moves nothing. */
    private final long minLoad;

    /**
     * Creates a balancer.
     *
     * @param nodeIds the site's nodes, by lane
     * @param drafts all drafts of the home; splits are added to this list
     * @param rotation differs between homes, so that they pick different nodes among equally loaded ones
     */
    NodeBalancer(
            int siteId,
            List<Integer> nodeIds,
            Map<Integer, Integer> lanesByNodeId,
            List<ShardDraft> drafts,
            int rotation) {
        this.siteId = siteId;
        this.nodeIds = nodeIds;
        this.lanesByNodeId = lanesByNodeId;
        this.drafts = drafts;
        laneOffset = rotation * (MAX_TRANSFER_COUNT + 1);
        loads = new long[nodeIds.size()];
        quota = Locator.PARTITION_HASH_COUNT / nodeIds.size();
        minTransfer = quota / MAX_TRANSFER_COUNT;
        tolerance = minTransfer / 4;
        minLoad = quota - minTransfer - 2 * tolerance;
    }

    void balanceNodes() {
        List<ShardDraft> unassigned = new ArrayList<>();
        for (ShardDraft draft : drafts) {
            if (findLane(draft) == ShardDraft.NO_LANE) {
                unassigned.add(draft);
            } else {
                loads[findLane(draft)] += draft.hashCount;
            }
        }
        unassigned.sort(Comparator.comparingInt(this::findLaneAtOtherSite));
        while (!unassigned.isEmpty()) {
            int receiver = findExtremeLane(1);
            long remaining = Math.max(quota - loads[receiver], minTransfer);
            while (remaining > tolerance && !unassigned.isEmpty()) {
                remaining -= moveUpTo(unassigned.getFirst(), remaining, receiver);
                if (findLane(unassigned.getFirst()) != ShardDraft.NO_LANE) {
                    unassigned.removeFirst();
                }
            }
        }
        for (int lane = 0; lane < loads.length; lane++) {
            if (loads[lane] < minLoad) {
                followOtherSites(lane);
                fillFromDonors(lane);
            }
        }
    }

    /** Takes the drafts that other sites have just moved to the same lane, which needs no further split. */
    private void followOtherSites(int receiver) {
        for (ShardDraft draft : drafts) {
            if (draft.movedToLane == receiver
                    && loads[findLane(draft)] - draft.hashCount >= minLoad
                    && loads[receiver] + draft.hashCount <= quota + tolerance) {
                moveDraft(draft, receiver);
            }
        }
    }

    private void fillFromDonors(int receiver) {
        while (quota - loads[receiver] > tolerance) {
            int donor = findExtremeLane(-1);
            long remaining = Math.min(quota - loads[receiver], Math.max(loads[donor] - quota, minTransfer));
            while (remaining > tolerance) {
                remaining -= moveUpTo(chooseDraft(donor, remaining), remaining, receiver);
            }
        }
    }

    /** Returns a draft of {@code donor} with about {@code hashCount} hashes, or else its largest. */
    private ShardDraft chooseDraft(int donor, long hashCount) {
        return drafts.stream()
                .filter(draft -> findLane(draft) == donor)
                .max(Comparator.comparing((ShardDraft draft) -> Math.abs(draft.hashCount - hashCount) <= tolerance)
                        .thenComparingLong(draft -> draft.hashCount))
                .orElseThrow();
    }

    /** Moves {@code draft}, or {@code maxHashCount} hashes of it, and returns the number of hashes moved. */
    private long moveUpTo(ShardDraft draft, long maxHashCount, int receiver) {
        ShardDraft moved = draft;
        if (draft.hashCount > maxHashCount + tolerance) {
            moved = draft.splitOff(maxHashCount);
            drafts.add(moved);
        }
        moveDraft(moved, receiver);
        return moved.hashCount;
    }

    private void moveDraft(ShardDraft draft, int receiver) {
        if (findLane(draft) != ShardDraft.NO_LANE) {
            loads[findLane(draft)] -= draft.hashCount;
        }
        draft.nodeIdsBySite.put(siteId, nodeIds.get(receiver));
        draft.movedToLane = receiver;
        loads[receiver] += draft.hashCount;
    }

    /** Returns the least loaded lane if {@code sign} is 1, and the most loaded if it is -1. Empty lanes go in order. */
    private int findExtremeLane(int sign) {
        return IntStream.range(0, loads.length)
                .boxed()
                .min(Comparator.comparingLong((Integer lane) -> sign * (loads[lane] + tolerance / 2) / tolerance)
                        .thenComparingInt(lane -> loads[lane] == 0 ? lane : (lane + laneOffset) % loads.length))
                .orElseThrow();
    }

    private int findLane(ShardDraft draft) {
        Integer nodeId = draft.nodeIdsBySite.get(siteId);
        return nodeId == null ? ShardDraft.NO_LANE : Objects.requireNonNull(lanesByNodeId.get(nodeId));
    }

    private int findLaneAtOtherSite(ShardDraft draft) {
        return draft.nodeIdsBySite.isEmpty()
                ? ShardDraft.NO_LANE
                : Objects.requireNonNull(
                        lanesByNodeId.get(draft.nodeIdsBySite.firstEntry().getValue()));
    }
}
