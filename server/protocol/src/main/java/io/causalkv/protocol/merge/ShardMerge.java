package io.causalkv.protocol.merge;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's procedure for one lost shard, as a sequence of steps with no I/O, thread or clock of its own.
 *
 * <ol>
 *   <li><b>Merge and fill.</b> A {@link FillPass} sends each member its differences from the {@link KeyMerge} of all sources.
 *       That completes no range and accepts nothing, so it can be interrupted and repeated.
 *   <li><b>Prepare.</b> Each member logs {@link io.causalkv.protocol.model.ShardLoss#filledThrough}, unless it has changed since the pass began.
 *   <li><b>Commit.</b> Once all have, any member's acceptance reaches the others in its statuses.
 * </ol>
 */
public final class ShardMerge {
    /** The delay after {@link Step#WAIT}. */
    public static final long POLL_INTERVAL_MICROS = 250_000;

    private static final int MAX_WAIT_COUNT = 240;
    /** The merge does not need the members' own copies, which only leave it less to send. */
    private static final int MAX_STALLED_COPY_WAIT_COUNT = 40;
    /** A member that is still lost this long after the commit noticed the loss too late, or has copied missing ranges since. */
    private static final int MAX_CONFIRMATION_WAIT_COUNT = 12;

    private static final int MAX_PASS_COUNT = 8;

    /** What the caller does next. */
    public enum Step {
        CONTINUE,
        WAIT,
        /** No member reports the shard as lost. */
        FINISHED,
        /** The caller needs a new instance, with the current map. */
        MAP_CHANGED
    }

    private final ClusterMap map;
    private final int shardId;
    private final SourceGroup group;
    private final int maxBatchRowCount;
    private Supplier<Round<Step>> nextStep = this::inspectSources;
    private List<SourceState> initialStates = List.of();
    private @Nullable MergePlan acceptedPlan;
    private boolean mayHaveLostWrites;
    private int waitCount;
    private int passCount;
    private long copiedRowCount;
    private long filledKeyCount;

    /**
     * Creates the merge of {@code shardId}.
     *
     * @param runId differs from that of any other merge
     * @param sourceNames those of {@link #listMemberIds}, and then those of removed nodes, salvaged volumes and backups
     * @param allowsOutdatedSources whether a node among those may restore keys whose deletes the members may have purged
     */
    public ShardMerge(
            ClusterMap map,
            int shardId,
            long runId,
            List<String> sourceNames,
            boolean allowsOutdatedSources,
            int maxBatchRowCount) {
        this.map = map;
        this.shardId = shardId;
        this.maxBatchRowCount = maxBatchRowCount;
        int memberCount = listMemberIds(map, shardId).size();
        if (memberCount == 0) {
            throw new MergeException(
                    "shard " + shardId + " has no member that is not dead; see 'causalkv topology status'");
        }
        List<Integer> shardIds = Stream.iterate(
                        shardId,
                        id -> id != Shard.NO_PARENT,
                        id -> map.getShards().get(id).parentId())
                .toList();
        group = new SourceGroup(shardIds, runId, sourceNames, memberCount, allowsOutdatedSources);
    }

    /** Returns the nodes that must take part. */
    public static List<Integer> listMemberIds(ClusterMap map, int shardId) {
        return map.getShards().get(shardId).members().stream()
                .filter(Member::isParticipant)
                .map(Member::nodeId)
                .toList();
    }

    /** Returns the next round of requests. Its handler throws {@link MergeException} if the merge cannot go on. */
    public Round<Step> beginStep() {
        return nextStep.get().mapResult(step -> {
            waitCount = step == Step.WAIT ? waitCount + 1 : 0;
            return step;
        });
    }

    /** Lets the sources release their cursors. One that is not reached does so after its lease. */
    public Round<?> closeSources() {
        return group.sendRequests(_ -> new MergeRequest.Close());
    }

    public long getFilledKeyCount() {
        return filledKeyCount;
    }

    /** Returns whether an acceptance may have given up an acknowledged write. */
    public boolean mayHaveLostWrites() {
        return mayHaveLostWrites;
    }

    /** See {@link MergePlan#findUnreadNodeIds}. It is empty unless a loss was accepted. */
    public NodeSet getUnreadNodeIds() {
        return acceptedPlan == null ? NodeSet.EMPTY : acceptedPlan.findUnreadNodeIds();
    }

    private Round<Step> inspectSources() {
        return fetchPlan(new MergeRequest.Describe()).mapResult(plan -> {
            OptionalInt unreadyIndex = plan.findUnreadyMember();
            OptionalInt unreadySourceIndex = plan.findUnreadySource();
            if (unreadyIndex.isEmpty() && !plan.isLost() && (acceptedPlan != null || !isCopying(plan))) {
                return plan.hasPassedAcceptance()
                        ? Step.FINISHED
                        : waitOrFail("cluster time has not reached the acceptance");
            } else if (plan.hasNewerMap()) {
                return Step.MAP_CHANGED;
            } else if (unreadyIndex.isPresent()) {
                return waitOrFail(group.sourceNames().get(unreadyIndex.getAsInt()) + " has not heard from its peers");
            } else if (unreadySourceIndex.isPresent()) {
                return waitOrFail(group.sourceNames().get(unreadySourceIndex.getAsInt())
                        + " has not received the map that removes it. Let it reach the other nodes, or open its volume"
                        + " with 'causalkv node --salvage'");
            } else if (isCopying(plan) || (acceptedPlan != null && waitCount < MAX_CONFIRMATION_WAIT_COUNT)) {
                return Step.WAIT;
            } else if (++passCount > MAX_PASS_COUNT) {
                throw createFailure("its sources have changed during each of " + MAX_PASS_COUNT + " passes");
            }
            return continueWith(() -> openSources(plan));
        });
    }

    private boolean isCopying(MergePlan plan) {
        long rowCount = plan.streamMembers()
                .mapToLong(SourceState.MemberState::copiedRowCount)
                .sum();
        waitCount = rowCount > copiedRowCount ? 0 : waitCount;
        copiedRowCount = rowCount;
        return plan.streamMembers().anyMatch(SourceState.MemberState::isCopying)
                && waitCount < MAX_STALLED_COPY_WAIT_COUNT;
    }

    private Round<Step> openSources(MergePlan plan) {
        return fetchPlan(new MergeRequest.Open(plan.getRanges())).mapResult(opened -> {
            if (opened.hasNewerMap() || opened.findUnreadyMember().isPresent()) {
                return continueWith(this::inspectSources);
            }
            LocatorSet locators = plan.getRanges().restrictLocators(map.getLocators(id -> id == shardId));
            var pass = new FillPass(group, opened.listStatesWithValidProofs(), locators, maxBatchRowCount);
            return continueWith(() -> fillMembers(plan, pass));
        });
    }

    private Round<Step> fillMembers(MergePlan plan, FillPass pass) {
        if (pass.awaitsRelease()) {
            return prepareAcceptance(plan, _ -> {
                pass.releaseUndecidedRows();
                return fillMembers(plan, pass);
            });
        }
        if (pass.isFinished()) {
            return pass.isOutdated()
                    ? Round.createEmpty(continueWith(this::inspectSources))
                    : prepareAcceptance(plan, timeMicros -> commitAcceptance(plan, timeMicros));
        }
        long previousCount = pass.getFilledKeyCount();
        return pass.beginStep().mapResult(hasProgressed -> {
            filledKeyCount += pass.getFilledKeyCount() - previousCount;
            return hasProgressed ? Step.CONTINUE : waitOrFail("the disk of a member is full or stalled");
        });
    }

    /** Asks for the time again, because the fill may have advanced it. */
    private Round<Step> prepareAcceptance(MergePlan plan, LongFunction<Round<Step>> onPrepared) {
        return fetchPlan(new MergeRequest.Describe()).mapResult(current -> {
            if (current.findUnreadyMember().isPresent()
                    || !current.isLost()
                    || !current.getRanges().subtractRanges(plan.getRanges()).isEmpty()) {
                return continueWith(this::inspectSources);
            }
            long timeMicros = current.computeAcceptanceMicros();
            return continueWith(() -> group.changeMembers(_ -> new MergeRequest.Prepare(timeMicros))
                    .mapResult(status -> switch (status) {
                        case DONE -> continueWith(() -> onPrepared.apply(timeMicros));
                        case BUSY -> waitOrFail("a member cannot save its superblock");
                        case OUTDATED -> continueWith(this::inspectSources);
                    }));
        });
    }

    private Round<Step> commitAcceptance(MergePlan plan, long timeMicros) {
        LocatorRanges lostRanges = plan.findLostRanges();
        acceptedPlan = plan;
        mayHaveLostWrites |= !lostRanges.isEmpty();
        return group.changeMembers(index -> new MergeRequest.Commit(
                        timeMicros, plan.states().get(index).getMember().missingParts(), lostRanges))
                .mapResult(_ -> continueWith(this::inspectSources));
    }

    /** A source that has restarted may have another disk, and the operator has not agreed to that loss. */
    private Round<MergePlan> fetchPlan(MergeRequest.Operation operation) {
        return group.fetchStates(operation).mapResult(states -> {
            initialStates = initialStates.isEmpty() ? states : initialStates;
            for (int index = 0; index < states.size(); index++) {
                if (states.get(index).incarnation() != initialStates.get(index).incarnation()) {
                    throw createFailure(group.sourceNames().get(index)
                            + " has restarted during this command, and may have lost further writes");
                }
            }
            return new MergePlan(map, states, group.memberCount());
        });
    }

    private Step continueWith(Supplier<Round<Step>> step) {
        nextStep = step;
        return Step.CONTINUE;
    }

    private Step waitOrFail(String problem) {
        if (waitCount >= MAX_WAIT_COUNT) {
            throw createFailure(problem);
        }
        return Step.WAIT;
    }

    private MergeException createFailure(String problem) {
        return new MergeException("the merge of shard " + shardId + " has stopped: " + problem);
    }
}
