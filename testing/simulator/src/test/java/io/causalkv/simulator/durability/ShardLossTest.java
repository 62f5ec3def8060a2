package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.client.engine.EngineConfig;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Remount;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import io.causalkv.simulator.support.SiteCommandRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0, on the nodes 0 to 2, loses two or three copies. The short version age lets tombstones be purged. */
class ShardLossTest {
    private static final List<Key> KEYS = ScriptedCluster.getKeys(0);
    private static final Key MESSAGE = KEYS.get(0);
    private static final Key UNCHANGED = KEYS.get(1);
    private static final Key ABSENT = KEYS.get(2);
    private static final Key LISTING = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(2 * SECOND, 1 << 16, 4));
    private final Session writer = cluster.openSession(3);

    @ParameterizedTest
    @CsvSource({"0,1,2", "0,2,1", "1,0,2", "1,2,0", "2,0,1", "2,1,0"})
    void refusesAShardWithoutVolumesAndServesEverythingOnceTheyReturn(int firstId, int secondId, int thirdId) {
        Version version = writeWhileNode2IsDown();

        restartNodes(SimulatedNode::unmountVolume, 0, 1, 2);
        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        restartNodes(SimulatedNode::remountVolume, firstId);
        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        restartNodes(SimulatedNode::remountVolume, secondId);

        assertThat(cluster.getCount("event.rollback_detected")).isZero();
        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(version);
        restartNodes(SimulatedNode::remountVolume, thirdId);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.possible_data_loss")).isZero();
    }

    @Test
    void refusesEveryShardIfNoNodeHasItsVolume() {
        Version version = writeWhileNode2IsDown();

        restartNodes(SimulatedNode::unmountVolume, 0, 1, 2, 3, 4, 5);

        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        assertThat(writer.getRefusal(LISTING).code()).isEqualTo(ErrorCode.RECOVERING);
        restartNodes(SimulatedNode::remountVolume, 0, 1, 2, 3, 4, 5);
        cluster.awaitConvergence();
        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(version);
    }

    /** Only the peers of node 1 in shard 1 know that these hosts have run before. */
    @Test
    void refusesAShardWhoseHostsHaveAlsoLostTheRecordOfTheirFirstStart() {
        writeWhileNode2IsDown();

        restartNodes(SimulatedNode::rebuildHost, 0, 1, 2);

        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
    }

    /** The nodes 3 to 5 are no peers of the rebuilt ones. With {@code nodesPerSite=2} each of those also has a running node at its site. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesAShardWhoseHostsWereAllRebuiltAndHaveNoOtherPeer(int nodesPerSite) {
        var disjoint = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)), nodesPerSite),
                ProtocolConfig.DEFAULT);
        ScriptedCluster.Session session = disjoint.openSession(3);
        session.putValue(MESSAGE);
        disjoint.injectFault(Fault.NodeAction.KILL, 6 * SECOND, 0, 1, 2);
        List.of(0, 1, 2).forEach(nodeId -> disjoint.getNode(nodeId).rebuildHost());

        disjoint.runFor(20 * SECOND);

        assertThat(session.getRefusal(MESSAGE).code()).isEqualTo(ErrorCode.RECOVERING);
        assertThat(disjoint.getNode(0).getProtocol().listShardConditions()).allMatch(ShardCondition::lost);
    }

    @Test
    void servesAnEmptyShardOnlyAfterTheAcceptance() {
        writeWhileNode2IsDown();
        restartNodes(SimulatedNode::wipeDisk, 0, 1, 2);

        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);

        acceptLoss();
        Session session = cluster.openSession(0);
        Version restored = session.putValue(UNCHANGED);

        assertThat(session.getValue(UNCHANGED).version()).isEqualTo(restored);
        cluster.runFor(SECOND / 2);
        assertThat(cluster.openSession(0).getValue(UNCHANGED).version()).isEqualTo(restored);
        assertThat(cluster.openSession(0).getValue(MESSAGE).isFound()).isFalse();
        cluster.testbed.awaitRecovery();
    }

    @Test
    void refusesOldKeysAfterTwoDisksAreWipedAndAgainAfterALaterLoss() {
        writeWhileNode2IsDown();

        restartNodes(SimulatedNode::wipeDisk, 0, 1);

        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        Session session = cluster.openSession(2);
        Version rewritten = session.putValue(KEYS.get(3));
        assertThat(session.getValue(KEYS.get(3)).version()).isEqualTo(rewritten);
        acceptLoss();
        cluster.testbed.awaitRecovery();
        assertThat(cluster.openSession(1).getValue(UNCHANGED).isFound()).isTrue();
        restartNodes(SimulatedNode::wipeDisk, 1, 2);
        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
    }

    @Test
    void refusesKeysThatWereNotRewrittenSinceAForcedRemoval() {
        writeWhileNode2IsDown();
        for (int nodeId : List.of(0, 1)) {
            cluster.getNode(nodeId).cutPower();
            cluster.getNode(nodeId).wipeDisk();
        }
        cluster.getNode(2).startNode();
        Member survivor = Member.createFounder(2);
        var joiner = new Member(5, Member.Role.JOINING, 1, 0);

        changeMembers(markDead(0), markDead(1), survivor, joiner);

        assertRefusedEverywhere(ErrorCode.DATA_LOST, 2);

        changeMembers(
                survivor,
                new Member(5, Member.Role.ACTIVE, 1, cluster.getCluster().getTrueTimeMicros() + SECOND));
        restartNodes(_ -> {}, 2, 5);
        assertRefusedEverywhere(ErrorCode.DATA_LOST, 2, 5);
        Version rewritten = writer.putValue(MESSAGE);
        writer.deleteValue(ABSENT);
        cluster.runFor(20 * SECOND);
        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(rewritten);
        assertThat(writer.getValue(ABSENT).isFound()).isFalse();
        acceptLoss();
        assertThat(cluster.sendGet(2, UNCHANGED, Context.EMPTY, ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
    }

    /** The wiped origin never runs under the map in which node 1 is LEAVING. */
    @Test
    void recordsALossIfALeavingMemberDiesBeforeItsWritesHaveAnotherCopy() {
        writer.putValue(MESSAGE);
        cluster.awaitConvergence();
        Member origin = Member.createFounder(0);
        Member survivor = Member.createFounder(2);
        cluster.cutLinks(60 * SECOND, 2, 0);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.OUTBOUND)
                        .restrictToType(PeerMessage.TransferRequest.class),
                60 * SECOND,
                2);
        assertThat(cluster.sendRequest(0, cluster.createPut(MESSAGE))).isInstanceOf(Reply.Done.class);
        changeMembers(origin, new Member(1, Member.Role.LEAVING, 0, origin.startPosition()), survivor);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.getNode(0).wipeDisk();
        changeMembers(origin, markDead(1), survivor);
        cluster.runFor(45 * SECOND);

        cluster.getNode(0).startNode();
        cluster.runFor(15 * SECOND);

        assertRefusedEverywhere(ErrorCode.DATA_LOST, 0, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverOverwritesAWriteSinceTheAcceptanceWithAVolumeWhoseClockWasAhead(boolean restartsFirst) {
        Version expected = overwriteAfterLossOfVolumesWhoseClocksWereAhead(3600 * SECOND);
        SimulatedNode returning = cluster.getNode(0);
        returning.killNode();
        returning.remountVolume();
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.OUTBOUND)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                10 * SECOND,
                0);
        if (restartsFirst) {
            cluster.cutLinks(5 * SECOND, 0, 1, 2);
            cluster.runFor(SECOND);
            returning.startNode();
            cluster.runFor(3 * SECOND);
            returning.killNode();
        }
        returning.startNode();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.runFor(15 * SECOND))
                .withMessageContaining("would overwrite those written since");

        returning.killNode();
        cluster.runFor(15 * SECOND);
        assertThat(cluster.getNode(2).findRow(MESSAGE)).extracting(Row::version).isEqualTo(expected);

        // The cluster's time has since passed the gap that the second volume has.
        returning.wipeDisk();
        returning.startNode();
        cluster.runFor(15 * SECOND);
        SimulatedNode second = cluster.getNode(1);
        second.killNode();
        second.remountVolume();
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND), SECOND, 1);
        second.startNode();
        assertThatIllegalArgumentException().isThrownBy(() -> cluster.runFor(15 * SECOND));
        second.killNode();
        cluster.runFor(5 * SECOND);
        assertThat(cluster.getDiagnostics(2).replicas())
                .allMatch(replica -> replica.status().loss().remount().equals(Remount.NONE));
        assertThat(cluster.openSession(2).getValue(MESSAGE).version()).isEqualTo(expected);
    }

    @Test
    void recordsALossIfTheRemovedMemberHadAlreadySealedItsStream() {
        writeWhileNode2IsDown();
        Member origin = Member.createFounder(0);
        Member survivor = Member.createFounder(2);
        changeMembers(origin, new Member(1, Member.Role.LEAVING, 0, origin.startPosition()), survivor);
        // The seal that node 2 gets does not prove that it has all that node 1 has of the stream of node 0.
        cluster.getNode(0).killNode();
        cluster.getNode(0).wipeDisk();
        restartNodes(_ -> {});
        cluster.getNode(1).cutPower();
        cluster.getNode(0).startNode();
        cluster.runFor(5 * SECOND);

        changeMembers(origin, markDead(1), survivor);

        assertRefusedEverywhere(ErrorCode.DATA_LOST, 0, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAWriteThatOnlyATemporaryDiskAndAMissingVolumeHeld(boolean replacesHost) {
        Version version = writeWhileNode1LacksItsVolume();

        restartNodes(
                node -> {
                    if (node.getId() == 0) {
                        node.unmountVolume();
                        return;
                    }
                    node.remountVolume();
                    if (replacesHost) {
                        node.replaceHost();
                    }
                },
                0,
                1);
        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        restartNodes(_ -> {}, 1, 2);
        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);

        restartNodes(SimulatedNode::remountVolume, 0);
        cluster.awaitConvergence();
        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(version);
    }

    /** Node 2 fails as node 0 opens its stream, so only the temporary disk of node 1 sees that stream continue. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAWriteOfTwoTemporaryDisksIfTheOriginHasLostItsSuperblock(boolean replacesBothHosts) {
        writer.putValue(MESSAGE);
        cluster.getNode(0).killNode();
        cluster.getNode(0).unmountVolume();
        long resumedCount = cluster.getCount("event.stream_resumed");
        cluster.getNode(0).startNode();
        cluster.runUntil(() -> cluster.getCount("event.stream_resumed") > resumedCount, 10 * SECOND);
        cluster.getNode(2).killNode();
        restartNode1(SimulatedNode::unmountVolume);
        assertThat(cluster.sendRequest(0, cluster.createPut(MESSAGE))).isInstanceOf(Reply.Done.class);

        restartNodes(
                node -> {
                    node.remountVolume();
                    if (node.getId() == 0 || replacesBothHosts) {
                        node.replaceHost();
                    }
                },
                0,
                1);

        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
    }

    /** The volume of node 1 has a fence of node 2, which has since written with the temporary disk as its second copy. */
    @Test
    void continuesNoFenceOfAnOriginThatATemporaryDiskHasAcknowledged() {
        writeWhileNode2IsDown();
        cluster.runFor(3 * SECOND);
        cluster.getNode(4).killNode();
        restartNode1(SimulatedNode::unmountVolume);
        cluster.getNode(0).killNode();
        cluster.getNode(2).startNode();
        cluster.runFor(5 * SECOND);
        Session session = cluster.openSession(2);
        session.putValue(MESSAGE);

        cluster.getNode(2).killNode();
        cluster.getNode(0).startNode();
        restartNode1(SimulatedNode::remountVolume);
        session.moveToSite(3);

        assertThat(session.getRefusal(MESSAGE).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(cluster.getDiagnostics(1).frontier().hasCap(2)).isTrue();
    }

    @Test
    void coordinatesNoWriteWithoutItsSuperblockWhileAPeerIsRebuilt() {
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.getNode(0).replaceHost();
        cluster.getNode(0).startNode();
        cluster.runFor(5 * SECOND);
        cluster.getNode(1).wipeDisk();
        cluster.getNode(1).startNode();
        cluster.cutLinks(2 * SECOND, 0, 2);

        Reply reply = cluster.sendRequest(0, cluster.createPut(MESSAGE));

        assertThat(cluster.getCount("event.rollback_detected")).isOne();
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.RECOVERING));
    }

    /** The record is applied directly, because a rollback is usually detected before the stream opens. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesNoWriteThatWasUndecidedWhenItsReplicaWasRolledBack(boolean resetsWatermarks) {
        writer.putValue(MESSAGE);
        cluster.cutLinks(500 * MILLISECOND, 0, 1, 2);
        var replies = new ArrayList<Reply>();
        Request.Write put = cluster.createPut(MESSAGE);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(put, replies::add));
        cluster.runFor(100 * MILLISECOND);
        assertThat(replies).isEmpty();

        LogRecord rollback =
                resetsWatermarks ? new LogRecord.ReplicaReset(0) : new LogRecord.ReplicaMarked(0, false, true);
        cluster.getNode(0).runAction(protocol -> protocol.replayRecord(rollback));
        cluster.runFor(300 * MILLISECOND);

        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.WRITE_ABORTED));
    }

    /** A known issue: journal/bugs/l3_remounted_without_host_records.md. With its fix, the read succeeds with no acceptance. */
    @Test
    void isExpectedToFailToRecoverWithoutAnOperatorIfAllVolumesMoveToNewHosts() {
        writeWhileNode2IsDown();

        restartNodes(SimulatedNode::replaceHost, 0, 1, 2, 3, 4);

        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        assertThat(cluster.getCount("event.rollback_detected")).isPositive();
    }

    /** {@link #LISTING} is in an intact shard, which the site serves to a session with a token. */
    @Test
    void isExpectedToFailToWriteWithoutATokenAtAWipedSite() {
        var commands = new SiteCommandRunner(
                cluster,
                new CheckedSiteSession(
                        cluster.getCluster(),
                        cluster.testbed.ledger(),
                        OperationListener.NONE,
                        cluster.testbed.faults(),
                        0),
                new SimulatedClient(
                        cluster.getCluster(),
                        ScriptedCluster.MAP.getSites().getFirst(),
                        EngineConfig.DEFAULT.withRebindEnabled(false)));
        Supplier<Optional<Version>> putListing = () ->
                commands.runCommand(0, Access.WRITE, (checked, callback) -> checked.putValue(LISTING, 0, callback));
        writer.putValue(MESSAGE);
        assertThat(putListing.get()).isPresent();

        restartNodes(SimulatedNode::wipeDisk, 0, 2);

        cluster.openSession(0).putValue(LISTING);
        assertThat(putListing.get()).isEmpty();
    }

    @Test
    void needsNoOperatorIfAllVolumesMoveToNewHostsWithTheirSuperblocks() {
        Version version = writeWhileNode2IsDown();

        restartNodes(SimulatedNode::clearMemory, 0, 1, 2, 3, 4);

        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(version);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
    }

    @Test
    void keepsAllWritesIfAllVolumesMoveWithoutTheirSuperblocks() {
        Version version = writeWhileNode2IsDown();

        restartNodes(SimulatedNode::replaceHost, 0, 1, 2, 3, 4);
        assertRefusedEverywhere(ErrorCode.RECOVERING, 0, 1, 2);
        cluster.acceptLoss(1);
        acceptLoss();

        cluster.awaitConvergence();
        assertThat(writer.getRefusal(MESSAGE).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(cluster.openSession(3).getValue(MESSAGE).version()).isEqualTo(version);
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    @Test
    void needsNoOperatorIfVolumesMoveWithoutTheirSuperblocksOneAtATime() {
        Version version = writer.putValue(MESSAGE);

        for (int nodeId = 0; nodeId < 5; nodeId++) {
            restartNodes(SimulatedNode::replaceHost, nodeId);
            cluster.awaitConvergence();
        }

        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(version);
        assertThat(cluster.getCount("event.copies_missing")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"-3600,90", "-30,40"})
    void continuesAboveTheTimeOfWipedDisksWhoseHostsHaveRecordedIt(long errorSeconds, long lagSeconds) {
        writeWhileNode2IsDown();
        cluster.getNode(5).killNode();
        cluster.runFor(lagSeconds * SECOND);
        Version lost = writer.putValue(MESSAGE);
        IntStream.of(3, 4).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        stepWallClocks(errorSeconds * SECOND);
        restartNodes(SimulatedNode::wipeDisk, 0, 1);
        cluster.getNode(5).startNode();

        assertThat(cluster.openSession(2).putValue(MESSAGE).isNewerThan(lost)).isTrue();
    }

    @Test
    void needsNoOperatorIfARemountedMemberHasCaughtUpBeforeTheOriginIsWiped() {
        Version version = writeWhileNode1LacksItsVolume();
        restartNodes(SimulatedNode::remountVolume, 1);

        restartNodes(SimulatedNode::wipeDisk, 0);

        cluster.awaitConvergence();
        assertThat(writer.getValue(MESSAGE).version()).isEqualTo(version);
    }

    @Test
    void acknowledgesNothingOnAnEmptyDiskWithoutASuperblockUntilAllPeersHaveAnswered() {
        writeWhileNode2IsDown();
        restartNode1(node -> {
            node.unmountVolume();
            node.makeHostReadOnly();
        });
        assertThat(cluster.sendRequest(0, cluster.createPut(MESSAGE))).isInstanceOf(Reply.Failure.class);

        restartNodes(_ -> {});
        cluster.getNode(2).killNode();
        assertThat(cluster.sendRequest(0, cluster.createPut(MESSAGE))).isInstanceOf(Reply.Done.class);
    }

    /** Only the wiped disks, and those of the nodes 3 and 4, have logged the time of the lost write. */
    @ParameterizedTest
    @CsvSource({"-3600,90,false", "-3600,90,true", "-30,40,false"})
    void refusesARewrittenKeyIfTheClusterTimeMayHaveBeenUsedBefore(
            long errorSeconds, long lagSeconds, boolean rebuildsHosts) {
        writeWhileNode2IsDown();
        cluster.getNode(5).killNode();
        cluster.runFor(lagSeconds * SECOND);
        Version lost = writer.putValue(MESSAGE);
        IntStream.of(3, 4).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        stepWallClocks(errorSeconds * SECOND);
        restartNodes(
                node -> {
                    node.wipeDisk();
                    node.deleteBatchCounter();
                    if (rebuildsHosts) {
                        node.replaceHost();
                    }
                },
                0,
                1);
        cluster.getNode(5).startNode();

        Version rewritten = cluster.openSession(2).putValue(MESSAGE);
        cluster.runFor(3 * SECOND);

        assertThat(lost.isNewerThan(rewritten)).isTrue();
        assertThat(cluster.openSession(2).getRefusal(MESSAGE).code()).isEqualTo(ErrorCode.RECOVERING);
        acceptLoss();
        assertThat(cluster.openSession(2).getValue(MESSAGE).version()).isEqualTo(rewritten);
    }

    @Test
    void refusesReadsInTheEventThatAppliesTheMapOfAForcedRemoval() {
        writeWhileNode2IsDown();
        IntStream.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        restartNodes(_ -> {});
        var request = new Request.Get(0, MESSAGE, Context.EMPTY, ReadMode.LATEST, true);
        var replies = new ArrayList<Reply>();
        cluster.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void handleRecordDurable(SimulatedNode node, LogRecord record) {
                if (node.getId() == 2 && record instanceof PeerMessage.MapUpdate) {
                    node.getDiskTiming()
                            .stallUntil(cluster.testbed.environment().getNowMicros() + SECOND);
                    cluster.testbed
                            .environment()
                            .events()
                            .runAfterEvent(
                                    () -> node.runAction(protocol -> protocol.handleRequest(request, replies::add)));
                }
            }
        });

        changeMembers(markDead(0), markDead(1), Member.createFounder(2));

        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.RECOVERING));
    }

    @Test
    void extendsASuspectedLossWhenAFurtherMemberLosesItsDisk() {
        var four = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3))), ProtocolConfig.DEFAULT);
        Consumer<Integer> wipeNode = nodeId -> {
            four.getNode(nodeId).killNode();
            four.getNode(nodeId).wipeDisk();
            four.getNode(nodeId).startNode();
        };
        List.of(0, 1).forEach(wipeNode);
        four.runFor(8 * SECOND);
        four.openSession(2).putValue(MESSAGE);
        four.runFor(2 * SECOND);
        four.cutLinks(SECOND, 3, 0, 1, 2);
        assertThat(four.sendRequest(2, four.createPut(MESSAGE))).isInstanceOf(Reply.Done.class);

        List.of(0, 1, 2).forEach(wipeNode);
        four.runFor(5 * SECOND);

        assertThat(four.sendGet(3, MESSAGE, Context.EMPTY, ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
    }

    /** Leaves node 2 stopped, and returns a version of the message that node 1 has only on a temporary disk. */
    private Version writeWhileNode1LacksItsVolume() {
        writeWhileNode2IsDown();
        restartNode1(SimulatedNode::unmountVolume);
        return writer.putValue(MESSAGE);
    }

    private void restartNode1(Consumer<SimulatedNode> changeDisk) {
        cluster.getNode(1).killNode();
        changeDisk.accept(cluster.getNode(1));
        cluster.getNode(1).startNode();
        cluster.runFor(10 * SECOND);
    }

    private void stepWallClocks(long stepMicros) {
        cluster.getCluster().getNodes().forEach(node -> node.getClock().stepWallClock(stepMicros));
    }

    /** Leaves node 2 stopped, and returns the version of the message, which only the nodes 0 and 1 have. */
    private Version writeWhileNode2IsDown() {
        writer.putValue(MESSAGE);
        writer.putValue(UNCHANGED);
        cluster.awaitConvergence();
        cluster.getNode(2).killNode();
        cluster.runFor(3 * SECOND);
        Version version = writer.putValue(MESSAGE);
        writer.putValue(LISTING);
        cluster.runFor(SECOND);
        return version;
    }

    /** Restarts the nodes with changed disks, starts node 2 if it is stopped, and runs past the purge horizon. */
    private void restartNodes(Consumer<SimulatedNode> changeDisk, int... nodeIds) {
        List<SimulatedNode> nodes =
                IntStream.of(nodeIds).mapToObj(cluster::getNode).toList();
        nodes.forEach(SimulatedNode::killNode);
        nodes.forEach(changeDisk);
        cluster.runFor(SECOND);
        nodes.forEach(SimulatedNode::startNode);
        if (!cluster.getNode(2).isRunning()) {
            cluster.getNode(2).startNode();
        }
        cluster.runFor(15 * SECOND);
    }

    @Test
    void neverOverwritesAWriteWithAVolumeWhoseClockWasAheadOfOnlyTheFirstAcceptance() {
        Version expected = overwriteAfterLossOfVolumesWhoseClocksWereAhead(60 * SECOND);
        cluster.runFor(70 * SECOND);
        for (int nodeId : List.of(0, 1)) {
            cluster.getNode(nodeId).killNode();
            cluster.getNode(nodeId).wipeDisk();
        }
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(5 * SECOND);
        acceptLoss();
        SimulatedNode returning = cluster.getNode(0);
        returning.killNode();
        returning.remountVolume();
        returning.startNode();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.runFor(15 * SECOND))
                .withMessageContaining("would overwrite those written since");

        returning.killNode();
        cluster.runFor(15 * SECOND);
        assertThat(cluster.getNode(2).findRow(MESSAGE)).extracting(Row::version).isEqualTo(expected);
    }

    /** Returns the version that replaces, after an acceptance, a higher one on the unmounted volumes of nodes 0 and 1. */
    private Version overwriteAfterLossOfVolumesWhoseClocksWereAhead(long aheadMicros) {
        writer.putValue(MESSAGE);
        cluster.getCluster().getNodes().forEach(SimulatedNode::killNode);
        stepWallClocks(aheadMicros);
        cluster.runFor(SECOND);
        List.of(0, 1, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(8 * SECOND);
        Version lost = cluster.openSession(0).putValue(MESSAGE);
        List.of(3, 4).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        stepWallClocks(-aheadMicros);
        cluster.runFor(SECOND);
        for (int nodeId : List.of(0, 1)) {
            cluster.getNode(nodeId).unmountVolume();
            cluster.getNode(nodeId).replaceHost();
        }
        List.of(0, 1, 2, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(15 * SECOND);
        acceptLoss();
        Version expected = cluster.openSession(2).putValue(MESSAGE);
        assertThat(lost.isNewerThan(expected)).isTrue();
        return expected;
    }

    private void acceptLoss() {
        cluster.acceptLoss(0);
        cluster.runFor(3 * SECOND);
    }

    private static Member markDead(int nodeId) {
        return new Member(
                nodeId, Member.Role.DEAD, 0, Member.createFounder(nodeId).startPosition());
    }

    private void changeMembers(Member... members) {
        ClusterMap map = cluster.getCluster().getMap();
        List<Shard> shards = List.of(
                new Shard(0, Shard.NO_PARENT, 0, List.of(members)),
                map.getShards().get(1));
        ClusterMap next =
                map.createSuccessor(map.getSites(), map.getNodes(), map.getKeyspaces(), shards, map.getRings());
        cluster.getCluster().commitMap(next);
        cluster.getCluster().getNodes().forEach(node -> node.runAction(protocol -> protocol.installMap(next)));
        cluster.runFor(8 * SECOND);
    }

    private void assertRefusedEverywhere(ErrorCode expected, int... nodeIds) {
        assertThat(writer.getRefusal(MESSAGE).code()).isIn(expected, ErrorCode.REPLICA_BEHIND);
        for (int nodeId : nodeIds) {
            assertThat(cluster.getNode(nodeId)
                            .getProtocol()
                            .listShardConditions()
                            .getFirst()
                            .lost())
                    .isTrue();
            for (Request request : List.of(
                    new Request.Get(0, MESSAGE, Context.EMPTY, ReadMode.LATEST, true),
                    new Request.Get(0, ABSENT, Context.EMPTY, ReadMode.SNAPSHOT_REPEAT, true),
                    new Request.Scan(0, new KeyRange(UNCHANGED, null), 10, Context.EMPTY, true))) {
                assertThat(cluster.sendRequest(nodeId, request))
                        .as("%s at node %s", request, nodeId)
                        .isInstanceOfSatisfying(
                                Reply.Failure.class,
                                failure -> assertThat(failure.code()).isEqualTo(expected));
            }
        }
    }
}
