package io.causalkv.protocol.merge;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.Remount;
import io.causalkv.protocol.model.ReplicaStatus;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What follows for one pass from the states that the sources had before any of them was opened.
 *
 * @param states those of the members, and then those of the other sources
 */
record MergePlan(ClusterMap map, List<SourceState> states, int memberCount) {
    /** Bounds the size of every later status of the shard's replicas. */
    private static final int MAX_LOST_RANGE_COUNT = 256;

    Stream<SourceState.MemberState> streamMembers() {
        return states.stream().limit(memberCount).map(SourceState::getMember);
    }

    /** In a map that a reset of the control plane has abandoned, the shard's id may name only a part of its keys. */
    List<SourceState> listStatesWithValidProofs() {
        return states.stream()
                .map(state -> map.getProperties().isAbandoned(state.epoch()) ? state.withoutProofs() : state)
                .toList();
    }

    boolean hasNewerMap() {
        return states.stream().anyMatch(state -> state.epoch() > map.getEpoch());
    }

    /** Returns the index of a member that lacks the map, the cluster time or the latest acceptance. */
    OptionalInt findUnreadyMember() {
        OptionalInt starting = IntStream.range(0, memberCount)
                .filter(index ->
                        states.get(index).member() == null || states.get(index).epoch() < map.getEpoch())
                .findFirst();
        if (starting.isPresent()) {
            return starting;
        }
        List<Long> acceptances = streamMembers()
                .map(member -> member.status().loss().acceptedThrough())
                .toList();
        return IntStream.range(0, memberCount)
                .filter(index -> acceptances.get(index) < Collections.max(acceptances))
                .findFirst();
    }

    /** Returns the index of a removed node that has yet to learn of its removal, and so cannot report that it has all its writes. */
    OptionalInt findUnreadySource() {
        return IntStream.range(memberCount, states.size())
                .filter(index -> {
                    SourceState state = states.get(index);
                    return state.mayLearnOfRemoval()
                            && state.epoch() < map.getEpoch()
                            && map.getProperties().deadNodeIds().contains(state.nodeId());
                })
                .findFirst();
    }

    boolean isLost() {
        return streamMembers().anyMatch(SourceState.MemberState::isLost);
    }

    /** Returns whether the time of each member is above its last acceptance, so that a session that starts now is a later one. */
    boolean hasPassedAcceptance() {
        return streamMembers()
                .allMatch(member ->
                        member.minAcceptanceMicros() > member.status().loss().acceptedThrough() + 1);
    }

    /** Returns the ranges to merge. A shard that has lost only damaged ranges keeps serving the others. */
    LocatorRanges getRanges() {
        return mayLackWrites()
                ? LocatorRanges.FULL
                : streamMembers()
                        .map(SourceState.MemberState::getMissingRanges)
                        .reduce(LocatorRanges.EMPTY, LocatorRanges::uniteWith);
    }

    long computeAcceptanceMicros() {
        return streamMembers()
                .mapToLong(SourceState.MemberState::minAcceptanceMicros)
                .max()
                .orElseThrow();
    }

    /** Returns the nodes that were removed as dead, and of which no source has every acknowledged write. */
    NodeSet findUnreadNodeIds() {
        return map.getProperties()
                .deadNodeIds()
                .subtract(NodeSet.of(states.stream()
                        .filter(SourceState::hasAllAcknowledgedWrites)
                        .mapToInt(SourceState::nodeId)
                        .toArray()));
    }

    /** Returns the ranges in which an acknowledged write may be at none of the sources. */
    LocatorRanges findLostRanges() {
        if (mayLackWrites() && !includesCopyOfEveryWrite()) {
            return LocatorRanges.FULL;
        }
        LocatorRanges damaged = streamMembers()
                .filter(member -> member.status().initialized())
                .map(SourceState.MemberState::getMissingRanges)
                .reduce(LocatorRanges::intersectWith)
                .orElse(LocatorRanges.EMPTY);
        return damaged.getRangeCount() > MAX_LOST_RANGE_COUNT ? LocatorRanges.FULL : damaged;
    }

    private boolean mayLackWrites() {
        return streamMembers().anyMatch(member -> member.status().loss().isOpen());
    }

    /** A write had two copies, so one is at a source if all removed nodes are, and at most one member has lost its disk. */
    private boolean includesCopyOfEveryWrite() {
        long lostDiskCount = states.stream()
                .limit(memberCount)
                .filter(state -> {
                    ReplicaStatus status = state.getMember().status();
                    return (status.findStream(state.nodeId()) != null
                                    && status.phase().mayLackAcknowledgedWrites())
                            || !status.loss().remount().equals(Remount.NONE);
                })
                .count();
        return lostDiskCount <= 1
                && !map.getProperties().deadNodeIds().isEmpty()
                && findUnreadNodeIds().isEmpty();
    }
}
