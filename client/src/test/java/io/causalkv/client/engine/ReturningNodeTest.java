package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The load that a client puts on nodes that are starting or cold, and on the survivors beside them. */
class ReturningNodeTest extends EngineFixture {
    private final List<Failure> failures = new ArrayList<>();
    private int successCount;

    @Test
    void probesAShardThatLacksAFollowerWithFewWritesAndSendsAllOnceItHasOne() {
        startSecondReplica();

        offerOperations(this::startWrite, 2, 2000);
        int refusedAttemptCount = cluster.listRequests(Request.Write.class).size();
        cluster.nodes.get(0).interceptor = request -> null;
        cluster.runFor(200_000);
        assertThat(successCount).as("the writes of the first burst").isBetween(1, 1000);
        cluster.runFor(1_200_000);

        assertThat(refusedAttemptCount).isLessThan(4000);
        assertThat(failures).isEmpty();
        assertThat(successCount).isEqualTo(4000);
    }

    @Test
    void failsWaitingWritesWithTheCauseOfTheProbes() {
        startSecondReplica();

        offerOperations(this::startWrite, 2, 1000);
        cluster.runFor(6_000_000);

        assertThat(failures)
                .hasSize(2000)
                .extracting(Failure::code)
                .isSubsetOf(ErrorCode.NOT_ENOUGH_REPLICAS, ErrorCode.RECOVERING);
    }

    @Test
    void sendsABurstToOtherReplicasWhileARestartedNodeHasNotShownItsCapacity() {
        restartEngine(CONFIG.withSite("s3"));
        FakeCluster.FakeNode nearest = cluster.nodes.get(2);
        nearest.mode = FakeCluster.Mode.STOPPED;
        cluster.liveNodes = NodeSet.of(0, 1, 3);
        offerOperations(this::startRead, 1, 3000);
        nearest.mode = FakeCluster.Mode.UP;
        cluster.liveNodes = NodeSet.of(0, 1, 2, 3);
        offerOperations(this::startRead, 1, 1500);
        nearest.serviceMicros = 5000;
        cluster.received.clear();

        offerOperations(this::startRead, 2000, 1);
        cluster.runFor(30_000);

        assertThat(Collections.frequency(cluster.listReceivers(Request.Get.class), 2))
                .isBetween(1, 200);
    }

    @Test
    void avoidsANodeMostOfWhoseRepliesAreLate() {
        FakeCluster.FakeNode cold = cluster.nodes.get(0);
        offerOperations(this::startRead, 1, 500);
        int[] requestCount = {0};
        cold.interceptor = request -> {
            cold.extraDelayMicros = requestCount[0]++ % 10 == 0 ? 0 : 300_000;
            return null;
        };
        offerOperations(this::startRead, 5, 1000);
        cluster.received.clear();

        offerOperations(this::startRead, 5, 4000);

        assertThat(Collections.frequency(cluster.listReceivers(Request.Get.class), 0))
                .isLessThan(10_000);
    }

    @Test
    void regainsItsConcurrencyLimitWithinRoundTripsAfterABriefOverload() {
        var limit = new ConcurrencyLimit();
        limit.recordShedRequest(0);
        limit.handleTick(100_000, 0);
        assertThat(limit.getLimit()).isEqualTo(64);

        for (int count = 0; count < 1000; count++) {
            limit.recordReply(50_000, limit.getLimit());
        }
        assertThat(limit.getLimit()).as("the limit while the node has a queue").isEqualTo(64);
        for (int count = 0; count < 1000; count++) {
            limit.recordReply(1000, limit.getLimit());
        }

        assertThat(limit.getLimit()).isEqualTo(1064);
    }

    @Test
    void readsFromALaggingReplicaBesideASaturatedNodeThatIsStarting() {
        restartEngine(CONFIG.withSite("s3"));
        FakeCluster.FakeNode starting = cluster.nodes.get(2);
        starting.available = false;
        cluster.refuseRequests(2, ErrorCode.RECOVERING);
        starting.extraDelayMicros = 400_000;
        for (int nodeId = 0; nodeId < 2; nodeId++) {
            cluster.nodes.get(nodeId).interceptor = request -> request instanceof Request.Get get && !get.lastResort()
                    ? new Reply.Failure(request.id(), ErrorCode.REPLICA_BEHIND, "lagging")
                    : null;
        }
        runGet().getResult();

        offerOperations(this::startRead, 1, 8000);
        Outcome<?> lastRead = runGet();
        cluster.runFor(6_000_000);

        assertThat(lastRead.latencyMicros)
                .as("three round trips and one recheck")
                .isLessThan(1_000_000);
        assertThat(failures).isEmpty();
        assertThat(successCount).isEqualTo(8000);
    }

    private void startSecondReplica() {
        cluster.nodes.get(0).interceptor = request -> request instanceof Request.Write
                ? new Reply.Failure(request.id(), ErrorCode.NOT_ENOUGH_REPLICAS, "no follower", true, false)
                : null;
        cluster.refuseRequests(1, ErrorCode.RECOVERING);
        cluster.nodes.get(1).available = false;
        cluster.nodes.get(2).mode = FakeCluster.Mode.STOPPED;
    }

    private void offerOperations(Runnable starter, int countPerMillisecond, int durationMillis) {
        for (int millisecond = 0; millisecond < durationMillis; millisecond++) {
            for (int count = 0; count < countPerMillisecond; count++) {
                starter.run();
            }
            cluster.runFor(1000);
        }
    }

    private void startRead() {
        engine.getValue(new SessionState(), KEY, Callback.of(result -> successCount++, failures::add));
    }

    private void startWrite() {
        engine.putValue(new SessionState(), KEY, VALUE, Callback.of(version -> successCount++, failures::add));
    }
}
