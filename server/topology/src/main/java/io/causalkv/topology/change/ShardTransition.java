package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Member.Role;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.change.Step.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next change of one shard's members. New members go from JOINING to ACTIVE before any live one goes to
 * LEAVING, so the shard never has fewer copies than before.
 */
final class ShardTransition {
    /** A joining member becomes active when it is this close to the others on every stream. */
    private static final long MAX_JOIN_LAG_MICROS = 2_000_000;
    /** A new stream starts this far ahead, so that the map reaches all members before the frontier gets there. */
    private static final long STREAM_START_DELAY_MICROS = 1_000_000;
    /** A write's position can be ahead of the cluster's time by the protocol's limit on client clocks. */
    private static final long MAX_POSITION_LEAD_MICROS = 1_000_000;

    /** What all transitions of one step share. */
    record StepContext(
            ClusterMap map,
            Target target,
            Map<Integer, NodeProgress> reports,
            long nowMicros,
            CopySlots copySlots,
            Map<Departure, Long> sealTimes) {}

    /** Identifies the stream of a LEAVING or DEAD member. */
    record Departure(int shardId, int nodeId, int joinEpoch) {}

    sealed interface Outcome {}

    record Changed(List<Member> members) implements Outcome {}

    record Blocked(int nodeId, Condition condition) implements Outcome {}

    private final StepContext context;
    private final Shard shard;
    private final Shard targetShard;

    ShardTransition(StepContext context, Shard shard) {
        this.context = context;
        this.shard = shard;
        targetShard = context.target().placement().getShards().get(shard.id());
    }

    /** Returns the first change that is possible now, or else the first reason to wait. */
    Outcome computeOutcome() {
        Predicate<Member> isAbandoned = member -> member.role() == Role.JOINING && !isInTarget(member);
        if (findMember(isAbandoned).isPresent()) {
            return new Changed(listMembers(isAbandoned.negate()));
        }
        Optional<Member> silent =
                findMember(member -> member.isParticipant() && !isDead(member) && findReplica(member) == null);
        if (silent.isPresent()) {
            return createReportBlocker(silent.get());
        }
        Optional<Member> dead = findMember(member -> member.isParticipant() && isDead(member));
        if (dead.isPresent()) {
            return markDeadMembers(dead.get());
        }
        List<Supplier<Optional<Outcome>>> rules =
                List.of(this::activateMembers, this::addMembers, this::dropDepartedMember, this::retireMembers);
        Outcome firstBlocked = null;
        for (Supplier<Optional<Outcome>> rule : rules) {
            Outcome outcome = rule.get().orElse(null);
            if (outcome instanceof Changed) {
                return outcome;
            }
            firstBlocked = firstBlocked == null ? outcome : firstBlocked;
        }
        return Objects.requireNonNull(firstBlocked, () -> "no rule applies to " + shard);
    }

    private Outcome markDeadMembers(Member firstDead) {
        Optional<LossRisk> risk =
                LossRisk.findRisk(context.map(), shard, context.target().deadNodes(), context.reports());
        if (risk.isPresent() && !risk.get().isAcceptedBy(context.target())) {
            return new Blocked(firstDead.nodeId(), Condition.FORCE);
        }
        return updateMembers(this::isDead, member -> changeRole(member, Role.DEAD));
    }

    private Optional<Outcome> activateMembers() {
        Predicate<Member> isReady = member -> member.role() == Role.JOINING && hasCaughtUp(member);
        if (findMember(isReady).isEmpty()) {
            return findBlocker(member -> member.role() == Role.JOINING, Condition.COPY);
        }
        long startPosition = context.nowMicros() + STREAM_START_DELAY_MICROS;
        return Optional.of(updateMembers(
                isReady, member -> new Member(member.nodeId(), Role.ACTIVE, member.joinEpoch(), startPosition)));
    }

    private boolean hasCaughtUp(Member joiner) {
        ReplicaProgress replica = getReplica(joiner);
        List<Member> servers = listMembers(Member::isServing);
        return replica.initialized()
                && listMembers(Member::hasStream).stream().allMatch(origin -> {
                    long highest = servers.stream()
                            .mapToLong(server -> getReplica(server).getComplete(origin.nodeId()))
                            .max()
                            .orElseThrow();
                    return replica.getComplete(origin.nodeId()) >= highest - MAX_JOIN_LAG_MICROS;
                });
    }

    /** Appends the new members, so that the first active one, which seals the streams of dead ones, stays the same. */
    private Optional<Outcome> addMembers() {
        List<Member> members = new ArrayList<>(shard.members());
        for (Member member : targetShard.members()) {
            if (shard.findMember(member.nodeId()) == null) {
                if (findReport(member) == null) {
                    return Optional.of(createReportBlocker(member));
                }
                members.add(
                        new Member(member.nodeId(), Role.JOINING, context.map().getEpoch() + 1, 0));
            }
        }
        if (members.size() == shard.members().size()) {
            return Optional.empty();
        }
        Optional<Member> busy = context.copySlots().findBusyMember(members);
        if (busy.isPresent()) {
            return Optional.of(new Blocked(busy.get().nodeId(), Condition.COPY_SLOT));
        }
        context.copySlots().occupySlots(members);
        return Optional.of(new Changed(members));
    }

    private Optional<Outcome> dropDepartedMember() {
        Optional<Outcome> firstBlocker = Optional.empty();
        List<Member> remaining = new ArrayList<>();
        for (Member member : shard.members()) {
            boolean departing = member.role() == Role.LEAVING || member.role() == Role.DEAD;
            Optional<Outcome> blocker = departing ? findDropBlocker(member) : Optional.empty();
            firstBlocker = firstBlocker.or(() -> blocker);
            if (!departing || blocker.isPresent()) {
                remaining.add(member);
            }
        }
        return remaining.size() < shard.members().size() ? Optional.of(new Changed(remaining)) : firstBlocker;
    }

    /**
     * A map without the member discards its stream, so every other member must hold all of it, settled and
     * checkpointed. The time at which it was first seen sealed bounds its positions.
     */
    private Optional<Outcome> findDropBlocker(Member departing) {
        var departure = new Departure(shard.id(), departing.nodeId(), departing.joinEpoch());
        Predicate<Member> isOther = member -> member.isParticipant() && member.nodeId() != departing.nodeId();
        Optional<Outcome> unsealed = findBlocker(
                isOther.and(member -> !getReplica(member).initialized()
                        || getReplica(member).getComplete(departing.nodeId()) != ReplicaProgress.SEALED),
                Condition.SEAL);
        if (unsealed.isPresent()) {
            context.sealTimes().remove(departure);
            return unsealed;
        }
        long sealTime = context.sealTimes().computeIfAbsent(departure, _ -> context.nowMicros());
        return findBlocker(
                isOther.and(member -> getReplica(member).checkpointedPosition() <= sealTime + MAX_POSITION_LEAD_MICROS),
                Condition.CHECKPOINT);
    }

    /** Applies only when every member of the target is active and no earlier departure is pending. */
    private Optional<Outcome> retireMembers() {
        if (findMember(member -> member.role() != Role.ACTIVE).isPresent()
                || targetShard.members().stream().anyMatch(member -> shard.findMember(member.nodeId()) == null)) {
            return Optional.empty();
        }
        return findBlocker(member -> !getReplica(member).initialized(), Condition.COPY)
                .or(() -> findBlocker(
                        member -> getReplica(member).collecting() || member.startPosition() >= context.nowMicros(),
                        Condition.STREAM_START))
                .or(() -> Optional.of(
                        updateMembers(member -> !isInTarget(member), member -> changeRole(member, Role.LEAVING))));
    }

    private Blocked createReportBlocker(Member member) {
        NodeProgress report = context.reports().get(member.nodeId());
        boolean hasOldMap = report != null && report.epoch() < context.map().getEpoch();
        return new Blocked(member.nodeId(), hasOldMap ? Condition.MAP : Condition.REPORT);
    }

    private boolean isInTarget(Member member) {
        return targetShard.findMember(member.nodeId()) != null;
    }

    private boolean isDead(Member member) {
        return context.target().deadNodes().contains(member.nodeId());
    }

    /** Returns the node's report if it is about the current map, which proves that the node knows every member. */
    private @Nullable NodeProgress findReport(Member member) {
        NodeProgress report = context.reports().get(member.nodeId());
        return report != null && report.epoch() == context.map().getEpoch() ? report : null;
    }

    private @Nullable ReplicaProgress findReplica(Member member) {
        NodeProgress report = findReport(member);
        return report == null ? null : report.replicas().get(shard.id());
    }

    private ReplicaProgress getReplica(Member member) {
        return Objects.requireNonNull(findReplica(member));
    }

    private Optional<Member> findMember(Predicate<Member> filter) {
        return shard.members().stream().filter(filter).findFirst();
    }

    private List<Member> listMembers(Predicate<Member> filter) {
        return shard.members().stream().filter(filter).toList();
    }

    private Optional<Outcome> findBlocker(Predicate<Member> filter, Condition condition) {
        return findMember(filter).map(member -> new Blocked(member.nodeId(), condition));
    }

    private Outcome updateMembers(Predicate<Member> filter, UnaryOperator<Member> update) {
        return new Changed(shard.members().stream()
                .map(member -> filter.test(member) ? update.apply(member) : member)
                .toList());
    }

    private static Member changeRole(Member member, Role role) {
        return new Member(member.nodeId(), role, member.joinEpoch(), member.startPosition());
    }
}
