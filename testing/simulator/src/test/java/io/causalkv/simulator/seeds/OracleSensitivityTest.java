package io.causalkv.simulator.seeds;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each test removes one rule of the protocol by rewriting messages in the network, and expects a seed to fail. */
class OracleSensitivityTest {
    private static final int MAX_SEED_COUNT = 400;

    @Test
    void findsAStaleReadWithoutTheGuard() {
        // The replica does not learn what the session has seen, but the session keeps its context.
        assertSomeSeedFails(ScenarioKind.REPLICA_FLAPPING, Violation.Kind.STALE_READ, new MessageFilter() {
            @Override
            public Request filterRequest(int nodeId, Request request) {
                return request instanceof Request.Get get && get.mode() == ReadMode.LATEST
                        ? new Request.Get(get.id(), get.key(), Context.EMPTY, get.mode(), true)
                        : request;
            }

            @Override
            public Reply filterReply(int nodeId, Request request, Reply reply) {
                return request instanceof Request.Get get && reply instanceof Reply.Value value
                        ? new Reply.Value(
                                value.id(),
                                value.context().uniteWith(get.context()),
                                value.version(),
                                value.value(),
                                value.validUntil())
                        : reply;
            }
        });
    }

    @Test
    void findsAStaleReadWithoutDependencyInheritance() {
        assertSomeSeedFails(
                ScenarioKind.RANDOM_FAULTS,
                Violation.Kind.STALE_READ,
                rewriteEntries(entries -> entries.stream()
                        .map(entry -> entry instanceof Entry.Write write
                                ? new Entry.Write(write.position(), write.items(), Context.EMPTY)
                                : entry)
                        .toList()));
    }

    @Test
    void findsAStaleReadWithoutDecisions() {
        // Followers take every entry as committed on arrival.
        assertSomeSeedFails(
                ScenarioKind.REPLICA_FLAPPING,
                Violation.Kind.STALE_READ,
                rewriteAppends(append -> new PeerMessage.Append(
                        append.shardId(),
                        append.rangeEpoch(),
                        append.from(),
                        new Watermarks(
                                append.to().origin(),
                                append.to().received(),
                                append.to().received()),
                        append.entries(),
                        List.of())));
    }

    /** About one seed in a thousand needs a requirement, so this test scripts the faults of such a seed. */
    @Test
    void findsAStaleReadWithoutRequirements() {
        MessageFilter filter = rewriteEntries(entries ->
                entries.stream().filter(Entry.Write.class::isInstance).toList());

        readHandedOffWrite(MessageFilter.NONE);
        assertThatThrownBy(() -> readHandedOffWrite(filter))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getKind()).isEqualTo(Violation.Kind.STALE_READ));
    }

    @Test
    void findsAMultiGetThatIsNoSnapshot() {
        assertSomeSeedFails(
                ScenarioKind.RANDOM_FAULTS,
                Violation.Kind.STALE_READ,
                rewriteReplies(reply -> reply instanceof Reply.Value value
                        ? new Reply.Value(value.id(), value.context(), value.version(), value.value(), Long.MAX_VALUE)
                        : reply));
    }

    @Test
    void findsAScanThatOmitsAnItem() {
        assertSomeSeedFails(
                ScenarioKind.RANDOM_FAULTS,
                Violation.Kind.STALE_READ,
                rewriteReplies(reply -> reply instanceof Reply.Page page
                        ? new Reply.Page(
                                page.id(),
                                page.context(),
                                page.items().stream().skip(1).toList(),
                                page.nextSortKey())
                        : reply));
    }

    @Test
    void findsAnAcknowledgmentOfASingleCopy() {
        assertSomeSeedFails(
                ScenarioKind.REPLICA_FLAPPING,
                Violation.Kind.NOT_DURABLE,
                rewriteReplies(reply -> isAbort(reply) ? new Reply.Done(reply.id(), Context.EMPTY) : reply));
    }

    @Test
    void findsAWriteWithOneRemainingCopyIfALeavingMemberCountsAsASecondCopy() {
        // Its acknowledgment arrives as that of an active member, so it commits the write.
        assertSomeSeedFails(ScenarioKind.TOPOLOGY_CHANGE, Violation.Kind.NOT_DURABLE, new MessageFilter() {
            @Override
            public int filterSender(ClusterMap map, int senderId, int originId, PeerMessage message) {
                if (!(message instanceof PeerMessage.Acknowledge acknowledge)
                        || acknowledge.shardId() >= map.getShards().size()) {
                    return senderId;
                }
                Shard shard = map.getShards().get(acknowledge.shardId());
                Member sender = shard.findMember(senderId);
                if (sender == null
                        || sender.role() != Member.Role.LEAVING
                        || shard.findMember(originId) == null
                        || !map.getSiteOf(senderId).isIndependentOf(map.getSiteOf(originId))) {
                    return senderId;
                }
                return shard.members().stream()
                        .filter(member -> member.isSecondCopyFor(originId, map))
                        .mapToInt(Member::nodeId)
                        .findFirst()
                        .orElse(senderId);
            }
        });
    }

    @Test
    void findsAnAbortThatIsReportedAsARejection() {
        assertSomeSeedFails(
                ScenarioKind.REPLICA_FLAPPING,
                Violation.Kind.REJECTED_WRITE_STORED,
                rewriteReplies(reply ->
                        isAbort(reply) ? new Reply.Failure(reply.id(), ErrorCode.INVALID_REQUEST, "rejected") : reply));
    }

    @Test
    void findsAStoreThatRefusesEveryScan() {
        assertSomeSeedFails(
                ScenarioKind.SIMULTANEOUS_OUTAGE,
                Violation.Kind.UNAVAILABLE,
                rewriteReplies(reply -> reply instanceof Reply.Page
                        ? new Reply.Failure(reply.id(), ErrorCode.REPLICA_BEHIND, "refused")
                        : reply));
    }

    @Test
    void findsAReplicaThatNeverCatchesUp() {
        assertSomeSeedFails(ScenarioKind.REPLICA_FLAPPING, Violation.Kind.NO_CONVERGENCE, new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return message instanceof PeerMessage.TransferChunk chunk && chunk.settled() != null ? null : message;
            }
        });
    }

    /** Reads, at a replica that never got it, a write whose dot has left the session's token. */
    private static void readHandedOffWrite(MessageFilter filter) {
        var cluster = ScriptedCluster.startCluster();
        cluster.getCluster().setFilter(filter);
        List<Key> keys = ScriptedCluster.getKeys(0);
        Session session = cluster.openSession(0);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                60 * SECOND,
                2);
        cluster.cutLinks(60 * SECOND, 0, 2);
        session.putValue(keys.getFirst());
        // Node 1 must hear the decision. It would otherwise resubmit the write, which then needs no requirement.
        cluster.runFor(SECOND / 10);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        session.moveToSite(2);
        cluster.runUntil(
                () -> !session.getValue(keys.getLast()).isFound()
                        && session.checked.getState().getContext().getDotCount() == 0,
                10 * SECOND);

        assertThat(session.getValue(keys.getFirst()).isFound()).isTrue();
    }

    /** Asserts that a seed fails with {@code expectedKind} under {@code filter}, and passes without it. */
    private static void assertSomeSeedFails(ScenarioKind scenario, Violation.Kind expectedKind, MessageFilter filter) {
        OptionalLong failedSeed = LongStream.range(0, MAX_SEED_COUNT)
                .filter(seed -> runSeed(seed, scenario, filter) instanceof Violation violation
                        && violation.getKind() == expectedKind)
                .findFirst();

        assertThat(failedSeed).isPresent();
        assertThat(runSeed(failedSeed.getAsLong(), scenario, MessageFilter.NONE))
                .isNull();
    }

    private static @Nullable RuntimeException runSeed(long seed, ScenarioKind scenario, MessageFilter filter) {
        return Simulation.runScenario(seed, ScenarioGenerator.drawScenario(seed, scenario), Trace.NONE, filter)
                .error();
    }

    private static boolean isAbort(Reply reply) {
        return reply instanceof Reply.Failure failure && failure.code() == ErrorCode.WRITE_ABORTED;
    }

    private static MessageFilter rewriteEntries(UnaryOperator<List<Entry>> rewrite) {
        return rewriteAppends(append -> new PeerMessage.Append(
                append.shardId(),
                append.rangeEpoch(),
                append.from(),
                append.to(),
                rewrite.apply(append.entries()),
                append.abortedPositions()));
    }

    private static MessageFilter rewriteAppends(UnaryOperator<PeerMessage.Append> rewrite) {
        return new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return message instanceof PeerMessage.Append append ? rewrite.apply(append) : message;
            }
        };
    }

    private static MessageFilter rewriteReplies(UnaryOperator<Reply> rewrite) {
        return new MessageFilter() {
            @Override
            public Reply filterReply(int nodeId, Request request, Reply reply) {
                return rewrite.apply(reply);
            }
        };
    }
}
