package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Request;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The client is at site s3, whose node has no replica and forwards requests. */
class GatewayTest extends EngineFixture {
    GatewayTest() {
        cluster.map = cluster.map.withProperties(cluster.map.getProperties().withFeatureLevel(6));
        restartEngine(CONFIG.withSite("s3"));
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "STOPPED"})
    void forwardsRequestsIfTheLinksToAllReplicasFail(Mode linkMode) {
        setLinkModes(linkMode, 0, 1, 2);

        for (int count = 0; count < 10; count++) {
            assertThat(runGet().getResult()).isNotNull();
            assertThat(runPut().getResult()).isNotNull();
            cluster.runFor(1_500_000);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "STOPPED"})
    void forwardsWritesThatTheOnlyReachableReplicaSheds(Mode linkMode) {
        setLinkModes(linkMode, 0, 1);
        cluster.refuseRequests(2, ErrorCode.OVERLOADED);

        for (int count = 0; count < 10; count++) {
            assertThat(runPut().getResult()).isNotNull();
            cluster.runFor(1_500_000);
        }
    }

    @Test
    void opensNoGatewayConnectionToOverloadedOrStoppedReplicas() {
        cluster.nodes.get(0).mode = Mode.STOPPED;
        cluster.liveNodes = NodeSet.of(1, 2, 3);
        refuseEverywhere(ErrorCode.OVERLOADED);

        for (int count = 0; count < 10; count++) {
            assertThat(runPut().getFailure().code()).isEqualTo(ErrorCode.OVERLOADED);
            cluster.runFor(500_000);
        }
        assertThat(cluster.listRequests(Request.Hello.class)).noneMatch(Request.Hello::forwarded);
    }

    private void setLinkModes(Mode linkMode, int... nodeIds) {
        IntStream.of(nodeIds).forEach(nodeId -> cluster.nodes.get(nodeId).linkMode = linkMode);
    }
}
