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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next change of one shard's members. New members go from JOINING to ACTIVE before any live one goes to
 * LEAVING, so the shard never has fewer copies than before. {@link Handover} decides when a member may be dropped.
 */
final class ShardTransition {
    /** A joining member becomes active when it is this close to the others on every stream. */
    private static final long MAX_JOIN_LAG_MICROS = 2_000_000;
    /** A new stream starts this far ahead, so that the map reaches all members before the frontier gets there. */
    private static final long STREAM_START_DELAY_MICROS = 1_000_000;
    /** What all transitions of one step share. */
    record StepContext(
            ClusterMap map,
            Target target,
            Map<Integer, NodeProgress> reports,
            long nowMicros,
            CopySlots copySlots,
            Map<Shard, Handover> handovers) {}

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
        // It has no stream to seal, and its copy is already lost.
        Predicate<Member> isDeadJoiner =
                member -> isDead(member) && !context.map().getProperties().mayHoldAcknowledgedWrites(member);
        if (findMember(isDeadJoiner).isPresent()) {
            return new Changed(listMembers(isDeadJoiner.negate()));
        }
        Optional<Member> dead = findMember(member -> member.isParticipant() && isDead(member));
        // A restarted survivor may be unable to verify its disk, and so to report a replica, until its peers are DEAD.
        boolean acceptsUnverified = dead.isPresent() && context.target().forced();
        Optional<Member> silent = findMember(member -> member.isParticipant()
                && !isDead(member)
                && (acceptsUnverified ? findReport(member) == null : findReplica(member) == null));
        if (silent.isPresent()) {
            return createReportBlocker(silent.get());
        }
        if (dead.isPresent()) {
            return markDeadMembers(dead.get());
        }
        List<Supplier<Optional<Outcome>>> rules =
                List.of(this::activateMembers, this::addMembers, this::dropDepartedMembers, this::retireMembers);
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
        return findSealedDeathBlocker().orElseGet(() -> updateMembers(this::isDead, this::markDead));
    }

    /** A JOINING member gets a stream, so that the others count its copy as lost until they have sealed that. */
    private Member markDead(Member member) {
        return new Member(
                member.nodeId(),
                Role.DEAD,
                member.joinEpoch(),
                member.hasStream() ? member.startPosition() : computeStartPosition());
    }

    /** Replicas have promised readers that no write appears below their watermarks; see MultiGet. */
    private long computeStartPosition() {
        return listMembers(member -> member.isParticipant() && findReplica(member) != null).stream()
                .mapToLong(member -> getReplica(member).maxReceived())
                .reduce(context.nowMicros() + STREAM_START_DELAY_MICROS, Math::max);
    }

    /**
     * Nodes take the sealed stream of a DEAD member as proof that the others hold every write that had a copy on it. A
     * LEAVING member seals its own stream, so it becomes DEAD only once that is true. The wait is skipped if an active
     * stream has stopped, since that stream continues only after the member is DEAD.
     */
    private Optional<Outcome> findSealedDeathBlocker() {
        Predicate<Member> hasStopped = member -> isDead(member)
                || findReplica(member) == null
                || getReplica(member).collecting();
        if (findMember(member -> member.role() == Role.LEAVING && isDead(member))
                        .isEmpty()
                || findMember(hasStopped.and(Member::isActive)).isPresent()) {
            return Optional.empty();
        }
        Handover handover = updateHandover();
        return findBlocker(
                member -> member.isActive() && !handover.hasPassedBarrier(member.nodeId()), Condition.HANDOVER);
    }

    private Handover updateHandover() {
        Handover handover = context.handovers().computeIfAbsent(shard, Handover::new);
        handover.updateReports(listMembers(member -> member.isParticipant() && !isDead(member)).stream()
                .collect(Collectors.toMap(Member::nodeId, this::getReplica)));
        return handover;
    }

    private Optional<Outcome> activateMembers() {
        Predicate<Member> isReady = member -> isArriving(member) && hasCaughtUp(member);
        if (findMember(isReady).isEmpty()) {
            return findBlocker(this::isArriving, Condition.COPY);
        }
        long startPosition = computeStartPosition();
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

    private Optional<Outcome> dropDepartedMembers() {
        if (findMember(this::isDeparting).isEmpty()) {
            return Optional.empty();
        }
        Handover handover = updateHandover();
        // Members that are dropped together need no checkpoint from each other, which a full disk would prevent.
        Shard staying = new Shard(
                shard.id(), shard.parentId(), shard.rangeEpoch(), listMembers(member -> !isDeparting(member)));
        if (hasAllReplacements(staying)
                && listMembers(this::isDeparting).stream()
                        .allMatch(departing -> handover.canDropMember(context.map(), staying, departing))) {
            return Optional.of(new Changed(staying.members()));
        }
        Shard remaining = shard;
        for (Member departing : listMembers(this::isDeparting)) {
            if ((!departing.hasStream() || hasAllReplacements(remaining))
                    && handover.canDropMember(context.map(), remaining, departing)) {
                List<Member> members = new ArrayList<>(remaining.members());
                members.remove(departing);
                remaining = new Shard(shard.id(), shard.parentId(), shard.rangeEpoch(), members);
            }
        }
        return remaining.equals(shard) ? findDropBlocker(handover) : Optional.of(new Changed(remaining.members()));
    }

    /** Returns whether every member of the target has finished its copy and is still in {@code remaining}. */
    private boolean hasAllReplacements(Shard remaining) {
        return targetShard.members().stream()
                .map(member -> remaining.findMember(member.nodeId()))
                .allMatch(member -> member != null && member.isServing());
    }

    private Optional<Outcome> findDropBlocker(Handover handover) {
        for (Member departing : listMembers(this::isDeparting)) {
            for (Member holder : listMembers(member -> member.isServing() && !member.equals(departing))) {
                Condition condition = handover.findUnmetCondition(holder.nodeId());
                if (condition != null) {
                    return Optional.of(new Blocked(holder.nodeId(), condition));
                }
            }
        }
        return Optional.empty();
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

    private boolean isArriving(Member member) {
        return member.role() == Role.JOINING && isInTarget(member);
    }

    /** Returns whether the member is LEAVING or DEAD, or was joining for a target that has since been replaced. */
    private boolean isDeparting(Member member) {
        return !member.isActive() && !isArriving(member);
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
