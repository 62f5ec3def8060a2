package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An old map or time, of an idle engine or of a node, causes no permanent error. */
class StaleStateTest extends EngineFixture {
    private static final Key HOMED_KEY = Key.of("carts", "s3", "alice", "");
    private static final long MINUTE_MICROS = 60_000_000;

    private final TokenCodec codec = new TokenCodec(FakeCluster.CLUSTER_ID, List.of());

    @BeforeEach
    void becomeIdle() {
        cluster.runFor(35_000_000);
    }

    @Test
    void fetchesTheMapOfANewHome() {
        addHome();

        assertThat(runHomedGet().getResult().isFound()).isFalse();
    }

    @Test
    void waitsForTheMapThatItsSessionHasSeen() {
        session.mergeState(new SessionState(Context.of(1, 1), 0));
        var outcome = new Outcome<Version>();
        engine.putValue(session, HOMED_KEY, VALUE, outcome);
        cluster.runFor(1_000_000);

        addHome();
        cluster.runFor(1_000_000);

        assertThat(outcome.getResult()).isEqualTo(runHomedGet().getResult().version());
    }

    @Test
    void reportsAnUnknownHomeAsRetryableIfNoNodeAnswers() {
        cluster.nodes.forEach(node -> node.mode = Mode.STOPPED);

        assertThat(runHomedGet().getFailure().code()).isEqualTo(ErrorCode.NOT_REPLICA);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNKNOWN_HOME", "UNKNOWN_KEYSPACE"})
    void triesAnotherReplicaIfOneHasAnOlderMap(ErrorCode code) {
        cluster.refuseRequests(0, code);

        assertThat(runPut().getResult()).isEqualTo(runGet().getResult().version());
    }

    @Test
    void reportsAnUnknownKeyspaceOnceItsOwnMapAgrees() {
        ClusterMap map = cluster.map;
        List<Keyspace> keyspaces =
                List.of(new Keyspace("", 3, List.of()), new Keyspace("payments", 3, List.of("region")));
        cluster.map = map.createSuccessor(map.getSites(), map.getNodes(), keyspaces, map.getShards(), map.getRings());
        refuseEverywhere(ErrorCode.UNKNOWN_KEYSPACE);

        assertThat(runPut().getFailure().code()).isEqualTo(ErrorCode.UNKNOWN_KEYSPACE);
    }

    @Test
    void routesAReadWhileItsOwnNodeSuppliesAMapWithoutAnotherReplica() {
        cluster.nodes.get(0).available = false;
        cluster.runFor(31_000_000);
        cluster.nodes.get(0).available = true;
        cluster.nodes.get(0).answersControlInProcess = true;
        cluster.replaceNodes(0, 2, 3);

        assertThat(runGet().getResult().isFound()).isFalse();
    }

    @Test
    void acceptsATokenAfterTheTimeHasSteppedForward() {
        cluster.timeStepMicros = MINUTE_MICROS;
        long position = cluster.getClusterTime();

        assertThat(runImport(position).getResult().getMaxTimestamp()).isEqualTo(position);
    }

    @Test
    void refusesAFutureTokenPermanentlyOnlyIfAllNodesAreLive() {
        long position = cluster.getClusterTime() + MINUTE_MICROS;
        assertThat(runImport(position).getFailure().code()).isEqualTo(ErrorCode.TOKEN_FROM_FUTURE);

        cluster.runFor(1000);
        cluster.liveNodes = NodeSet.of(0, 1);
        assertThat(runImport(position).getFailure().code()).isEqualTo(ErrorCode.VERSION_AHEAD);

        cluster.runFor(1000);
        cluster.nodes.forEach(node -> node.mode = Mode.STOPPED);
        assertThat(runImport(position).getFailure().code()).isEqualTo(ErrorCode.UNREACHABLE);
    }

    @Test
    void reportsANodesRefusalOfAFutureContextInTheSameWay() {
        refuseEverywhere(ErrorCode.TOKEN_FROM_FUTURE);
        assertThat(runGet().getFailure().code()).isEqualTo(ErrorCode.TOKEN_FROM_FUTURE);

        cluster.runFor(1_000_000);
        cluster.liveNodes = NodeSet.of(0, 1);
        assertThat(runGet().getFailure().code()).isEqualTo(ErrorCode.VERSION_AHEAD);
    }

    @Test
    void fetchesTheTokenKeysOnDemand() {
        var receivedKeys = new ArrayList<byte[]>();
        engine.watchTokenKeys(
                Callback.of(receivedKeys::add, failure -> assertThat(failure).isNull()));
        serveTokenKeys(new byte[] {1});
        cluster.runFor(35_000_000);
        serveTokenKeys(new byte[] {2});

        Outcome<Boolean> refresh = cluster.runOperation(callback -> engine.refreshTokenKeys(1_000_000, callback));

        assertThat(refresh.getResult()).isTrue();
        assertThat(receivedKeys).last().isEqualTo(new byte[] {2});
        cluster.nodes.forEach(node -> node.mode = Mode.STOPPED);
        refresh = cluster.runOperation(callback -> engine.refreshTokenKeys(1_000_000, callback));
        assertThat(refresh.getFailure().code()).isEqualTo(ErrorCode.UNREACHABLE);
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED", "SILENT"})
    void failsAKeyRefreshQuicklyOnlyDuringAKnownOutage(Mode mode) {
        engine.watchTokenKeys(
                Callback.of(keys -> {}, failure -> assertThat(failure).isNull()));
        serveTokenKeys(new byte[] {1});
        cluster.nodes.forEach(node -> node.mode = mode);
        Outcome<Boolean> refresh = cluster.runOperation(callback -> engine.refreshTokenKeys(Long.MAX_VALUE, callback));
        assertThat(refresh.latencyMicros).isGreaterThan(3_000_000);

        refresh = cluster.runOperation(callback -> engine.refreshTokenKeys(Long.MAX_VALUE, callback));

        assertThat(refresh.getFailure().code()).isEqualTo(ErrorCode.UNREACHABLE);
        assertThat(refresh.latencyMicros).isLessThan(250_000);
        cluster.nodes.forEach(node -> node.mode = Mode.UP);
        cluster.runFor(3_000_000);
        refresh = cluster.runOperation(callback -> engine.refreshTokenKeys(Long.MAX_VALUE, callback));
        assertThat(refresh.getResult()).isTrue();
    }

    private void serveTokenKeys(byte[] payload) {
        cluster.nodes.forEach(node -> node.interceptor =
                request -> request instanceof Request.Admin ? new Reply.AdminResult(request.id(), payload) : null);
    }

    private void addHome() {
        ClusterMap map = cluster.map;
        Ring ring = map.getRings().get(0);
        List<Ring> rings = List.of(ring, new Ring(Keyspace.DEFAULT_TAG, Locator.computeTag("s3"), ring.slices()));
        cluster.map = map.createSuccessor(map.getSites(), map.getNodes(), map.getKeyspaces(), map.getShards(), rings);
    }

    private Outcome<ReadResult> runHomedGet() {
        return cluster.runOperation(callback -> engine.getValue(session, HOMED_KEY, callback));
    }

    private Outcome<SessionState> runImport(long position) {
        String token = codec.encodeText(new SessionState(Context.of(0, position), 0));
        return cluster.runOperation(
                callback -> engine.importToken(timeMicros -> codec.decodeText(token, timeMicros), callback));
    }
}
