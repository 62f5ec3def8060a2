package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation that cannot succeed fails fast, and one that may succeed keeps trying. */
class OutageTest extends EngineFixture {
    private static final long MAX_FAILURE_MICROS = 250_000;

    OutageTest() {
        restartEngine(CONFIG.withSite("s3"));
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "STOPPED"})
    void writeWithOneSurvivorIsRejectedFast(Mode mode) {
        failNodes(mode, 1, 2);
        cluster.refuseRequests(0, ErrorCode.NOT_ENOUGH_REPLICAS);

        expectFastFailures(this::runPut, ErrorCode.NOT_ENOUGH_REPLICAS);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "STOPPED"})
    void operationsWithNoSurvivorFailFast(Mode mode) {
        failNodes(mode, 0, 1, 2);

        expectFastFailures(this::runGet, ErrorCode.UNREACHABLE);
        expectFastFailures(this::runPut, ErrorCode.UNREACHABLE);
    }

    /** The replicas all lag the frontier. The origin's reply needs a round trip to a follower, although none is live. */
    @Test
    void waitsForTheReplicationOfAWriteAtReplicasOutsideTheLiveSet() {
        int spacingMicros = 140_000;
        cluster.map = FakeCluster.createMapWithSpacing(spacingMicros, 1, 0, 1, 2);
        restartEngine(CONFIG.withSite("s3"));
        runGet();
        failNodes(Mode.UP, 0, 1, 2);
        cluster.nodes.get(2).extraDelayMicros = spacingMicros;

        assertThat(runPut().getResult()).isNotNull();
    }

    @Test
    void waitsForASlowReplicaThatHasAnsweredSinceItLeftTheLiveSet() {
        failNodes(Mode.STOPPED, 0, 1);
        failNodes(Mode.UP, 2);
        runGet();
        cluster.nodes.get(2).extraDelayMicros = 200_000;

        assertThat(runGet().getResult()).isNotNull();
    }

    @Test
    void reportsOverloadAlthoughARecoveringReplicaRefusesLast() {
        cluster.refuseRequests(2, ErrorCode.OVERLOADED);
        cluster.refuseRequests(1, ErrorCode.RECOVERING);
        cluster.refuseRequests(0, ErrorCode.RECOVERING);

        for (int count = 0; count < 20; count++) {
            assertThat(runPut().getFailure().code()).isEqualTo(ErrorCode.OVERLOADED);
        }
    }

    @Test
    void slowWriteWaitsForReplicasOutsideTheLiveSet() {
        failNodes(Mode.UP, 0, 1, 2);
        runPut();
        IntStream.range(0, 3).forEach(nodeId -> cluster.nodes.get(nodeId).extraDelayMicros = 200_000);

        assertThat(runPut().getResult()).isNotNull();
    }

    @Test
    void readOfAnUnreachableVersionFailsFast() {
        failNodes(Mode.SILENT, 1, 0);
        cluster.refuseRequests(2, ErrorCode.REPLICA_BEHIND);

        expectFastFailures(this::runGet, ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void readOfAStrandedWriteAsksAllSurvivorsAtOnce() {
        failOriginOfUnreplicatedWrite(100_000, 0, 1, 2);
        runGet();
        session.applyReply(Context.EMPTY, Context.EMPTY.addDot(Dot.forWrite(0, 1, KEY)));

        Outcome<ReadResult> outcome = runGet();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(outcome.latencyMicros).isLessThan(MAX_FAILURE_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readOfAStrandedWriteEndsWithTheAnswerOfAnInProcessSurvivor(int nodeId) {
        failOriginOfUnreplicatedWrite(100_000, 0, 1, 2, 3);
        runGet();
        session.applyReply(Context.EMPTY, Context.EMPTY.addDot(Dot.forWrite(0, 1, KEY)));
        cluster.nodes.get(nodeId).inProcess = true;

        assertThat(runGet().getResult()).isNotNull();
    }

    @Test
    void readThatOneSurvivorRefusesAsksTheOthersAtOnce() {
        failOriginOfUnreplicatedWrite(100_000, 0, 1, 2, 3);
        runGet();

        Outcome<ReadResult> outcome = runGet();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(outcome.latencyMicros).isLessThan(MAX_FAILURE_MICROS);
    }

    @Test
    void readOfAStrandedWriteWaitsForTheFarthestSurvivor() {
        failOriginOfUnreplicatedWrite(150_000, 0, 1, 2, 3);
        session.applyReply(Context.EMPTY, Context.EMPTY.addDot(Dot.forWrite(0, 1, KEY)));
        cluster.nodes.get(1).interceptor = request -> null;

        assertThat(runGet().getResult()).isNotNull();
    }

    @Test
    void operationsFailFastWhileTheLinksToAllLiveReplicasDropTraffic() {
        restartEngine(CONFIG.withSite("s3").withRebindEnabled(false));
        IntStream.range(0, 3).forEach(nodeId -> cluster.nodes.get(nodeId).mode = Mode.SILENT);
        runGet();

        for (Outcome<?> outcome : List.of(runGet(), runPut())) {
            assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.UNREACHABLE);
            assertThat(outcome.latencyMicros).isLessThan(MAX_FAILURE_MICROS);
        }
        cluster.nodes.get(0).mode = Mode.UP;
        cluster.runFor(3_000_000);
        assertThat(runGet().getResult()).isNotNull();
    }

    @Test
    void writeIsNotSentToReplicasWhoseDisksAreKnownToBeStalled() {
        cluster.map = FakeCluster.createMapWithSpacing(70_000, 0, 0, 1, 2);
        restartEngine(CONFIG.withSite("s3"));
        for (int nodeId = 0; nodeId < 2; nodeId++) {
            cluster.nodes.get(nodeId).available = false;
            cluster.refuseRequests(nodeId, ErrorCode.STORAGE_UNAVAILABLE);
        }
        cluster.refuseRequests(2, ErrorCode.NOT_ENOUGH_REPLICAS);
        failNodes(Mode.UP, 0, 1);
        runPut();
        // A node that is unavailable on first contact may be starting.
        cluster.runFor(ClusterView.RETURN_MICROS + MAX_FAILURE_MICROS);

        Outcome<Version> outcome = runPut();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
        assertThat(outcome.latencyMicros).isLessThan(MAX_FAILURE_MICROS);
    }

    @Test
    void writeIsNotSentToADistantSurvivorOnceTheOthersAreConfirmedDown() {
        cluster.map = FakeCluster.createMapWithSpacing(90_000, 0, 0, 1, 2);
        restartEngine(CONFIG.withSite("s3"));
        failNodes(Mode.STOPPED, 1, 2);
        cluster.refuseRequests(0, ErrorCode.NOT_ENOUGH_REPLICAS);
        runPut();

        assertThat(runPut().latencyMicros).isLessThan(MAX_FAILURE_MICROS);
    }

    @Test
    void writeSucceedsIfTheSurvivorReachesAReplicaThatTheClientCannot() {
        failNodes(Mode.SILENT, 0, 1);

        assertThat(runPut().getResult()).isNotNull();
    }

    @Test
    void readWaitsForASurvivorThatIsAboutToCatchUp() {
        failNodes(Mode.SILENT, 0, 1);
        long catchUpMicros = cluster.getMonotonicMicros() + 1_000_000;
        cluster.nodes.get(2).interceptor = request ->
                request instanceof Request.Get && cluster.getMonotonicMicros() < catchUpMicros
                        ? new Reply.Failure(request.id(), ErrorCode.REPLICA_BEHIND, "behind", true)
                        : null;

        assertThat(runGet().getResult().isFound()).isFalse();
    }

    @Test
    void writeWaitsForAReplicaThatIsStarting() {
        failNodes(Mode.STOPPED, 0, 1);
        cluster.refuseRequests(2, ErrorCode.NOT_ENOUGH_REPLICAS);
        cluster.refuseRequests(1, ErrorCode.RECOVERING);
        cluster.nodes.get(1).mode = Mode.UP;
        cluster.nodes.get(1).available = false;
        var outcome = new Outcome<Version>();
        engine.putValue(session, KEY, VALUE, outcome);

        cluster.runFor(3_000_000);
        cluster.nodes.get(2).interceptor = request -> null;
        cluster.runFor(1_000_000);

        assertThat(outcome.getResult()).isNotNull();
    }

    @Test
    void writeWaitsForAReplicaThatIsOpeningItsStorage() {
        failNodes(Mode.STOPPED, 0, 1);
        cluster.refuseRequests(2, ErrorCode.NOT_ENOUGH_REPLICAS);
        cluster.nodes.get(1).mode = Mode.UP;
        cluster.nodes.get(1).interceptor = request -> new Reply.Failure(0, ErrorCode.RECOVERING, "starting");
        var outcome = new Outcome<Version>();
        engine.putValue(session, KEY, VALUE, outcome);

        cluster.runFor(3_000_000);
        cluster.nodes.forEach(node -> node.interceptor = request -> null);
        cluster.runFor(1_000_000);

        assertThat(outcome.getResult()).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"UP", "STOPPED"})
    void writeOfANewClientWaitsForReplicasThatMayHaveJustStarted(Mode thirdReplicaMode) {
        refuseAtAllNodes(ErrorCode.ISOLATED);
        cluster.nodes.get(2).mode = thirdReplicaMode;
        restartEngine(CONFIG.withSite("s3"));
        // A client that has found no available site for this long assumes an outage.
        cluster.runFor(1_800_000);

        expectWriteToWaitForRecovery();
    }

    @Test
    void writeWaitsForReplicasThatHaveJustEndedALongRecovery() {
        refuseAtAllNodes(ErrorCode.RECOVERING);
        assertThat(runPut().getFailure()).isNotNull();
        refuseAtAllNodes(ErrorCode.ISOLATED);

        expectWriteToWaitForRecovery();
    }

    @Test
    void writeAtAnIsolatedSiteFailsFastIfTheClientCannotRebind() {
        restartEngine(CONFIG.withRebindEnabled(false));
        cluster.nodes.get(0).available = false;
        cluster.refuseRequests(0, ErrorCode.ISOLATED);
        failNodes(Mode.STOPPED, 1, 2, 3);

        Outcome<Version> outcome = runPut();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.ISOLATED);
        assertThat(outcome.latencyMicros).isLessThan(MAX_FAILURE_MICROS);
    }

    @Test
    void reachesALaggingReplicaAfterAnAttemptOnAStaleLinkToADeadOne() {
        cluster.map = FakeCluster.createMapWithSpacing(80_000, 0, 0, 1, 2);
        restartEngine(CONFIG.withSite("s3"));
        runPut().getResult();
        cluster.liveNodes = NodeSet.of(3);
        cluster.runFor(2_000_000);
        runPut().getResult();
        cluster.nodes.get(2).mode = Mode.SILENT;
        cluster.runFor(6_000_000);

        assertThat(runPut().getResult()).isNotNull();
    }

    /** Fails node 0. The other members are current, and refuse every get. */
    private void failOriginOfUnreplicatedWrite(int spacingMicros, int... memberIds) {
        cluster.map = FakeCluster.createMapWithSpacing(spacingMicros, 0, memberIds);
        restartEngine(CONFIG.withSite("s3"));
        failNodes(Mode.STOPPED, 0);
        cluster.nodes.forEach(node -> node.interceptor = request -> request instanceof Request.Get
                ? new Reply.Failure(request.id(), ErrorCode.REPLICA_BEHIND, "behind", false, true)
                : null);
    }

    private void refuseAtAllNodes(ErrorCode code) {
        for (int nodeId = 0; nodeId < cluster.nodes.size(); nodeId++) {
            cluster.nodes.get(nodeId).available = false;
            cluster.refuseRequests(nodeId, code);
        }
    }

    private void expectWriteToWaitForRecovery() {
        var outcome = new Outcome<Version>();
        engine.putValue(session, KEY, VALUE, outcome);
        cluster.runFor(400_000);
        cluster.nodes.forEach(node -> {
            node.available = true;
            node.interceptor = request -> null;
        });
        cluster.runFor(1_000_000);

        assertThat(outcome.getResult()).isNotNull();
    }

    /** Fails nodes, which leave the live set 1.4 s later, and runs until 3 s after the fault. */
    private void failNodes(Mode mode, int... nodeIds) {
        IntStream.of(nodeIds).forEach(nodeId -> cluster.nodes.get(nodeId).mode = mode);
        cluster.runFor(1_400_000);
        cluster.liveNodes = cluster.liveNodes.subtract(NodeSet.of(nodeIds));
        cluster.runFor(1_600_000);
    }

    /** Checks the first operation, repeated ones, one after an idle period, and that of a new client. */
    private void expectFastFailures(Supplier<Outcome<?>> operation, ErrorCode expectedCode) {
        List<Runnable> preparations = List.of(
                () -> {},
                () -> {},
                () -> cluster.runFor(700_000),
                () -> cluster.runFor(200_000_000),
                () -> restartEngine(CONFIG.withSite("s3")));
        for (Runnable preparation : preparations) {
            preparation.run();
            Outcome<?> outcome = operation.get();
            assertThat(outcome.getFailure().code()).isEqualTo(expectedCode);
            assertThat(outcome.getFailure().isIndeterminate()).isFalse();
            assertThat(outcome.latencyMicros).isLessThan(MAX_FAILURE_MICROS);
        }
    }
}
