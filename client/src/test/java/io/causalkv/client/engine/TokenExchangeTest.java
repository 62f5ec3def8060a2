package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A token here is its position, and nodes refuse it until the frontier has passed that. */
class TokenExchangeTest extends EngineFixture {
    @BeforeEach
    void serveExchanges() {
        cluster.nodes.forEach(node -> node.interceptor = request -> {
            if (!(request instanceof Request.Admin exchange)) {
                return null;
            }
            return ByteBuffer.wrap(exchange.payload()).getLong()
                            < cluster.getClusterTime() - FakeCluster.FRONTIER_LAG_MICROS
                    ? new Reply.AdminResult(request.id(), VALUE)
                    : new Reply.Failure(request.id(), ErrorCode.REPLICA_BEHIND, "not covered");
        });
    }

    @Test
    void waitsForTheFrontierDuringAnOutage() {
        cluster.nodes.get(2).mode = Mode.STOPPED;
        cluster.liveNodes = NodeSet.of(0, 1, 3);
        cluster.runFor(10_000_000);
        runGet().getResult();

        Outcome<byte[]> outcome = cluster.runOperation(callback -> engine.exchangeToken(createToken(0), callback));

        assertThat(outcome.getResult()).isEqualTo(VALUE);
    }

    @Test
    void waitsForTheFrontierAtAHighRate() {
        cluster.map = FakeCluster.createMapWithSpacing(0, 0, 0, 1, 2);
        restartEngine(CONFIG);
        var outcomes = new ArrayList<Outcome<byte[]>>();

        for (int index = 0; index < 5000; index++) {
            outcomes.add(new Outcome<>());
            engine.exchangeToken(createToken(0), outcomes.get(index));
            cluster.runFor(1000);
        }
        cluster.runFor(500_000);

        assertThat(outcomes)
                .allMatch(Outcome::isDone)
                .extracting(Outcome::getResult)
                .containsOnly(VALUE);
    }

    @Test
    void failsAfterThreeSecondsOrOnClose() {
        byte[] token = createToken(60_000_000);

        Outcome<byte[]> outcome = cluster.runOperation(callback -> engine.exchangeToken(token, callback));
        var pending = new Outcome<byte[]>();
        engine.exchangeToken(token, pending);
        cluster.runFor(10_000);
        engine.close();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(outcome.latencyMicros).isBetween(2_900_000L, 3_100_000L);
        assertThat(pending.getFailure().code()).isEqualTo(ErrorCode.CLOSED);
    }

    private byte[] createToken(long aheadMicros) {
        return ByteBuffer.allocate(Long.BYTES)
                .putLong(cluster.getClusterTime() + aheadMicros)
                .array();
    }
}
