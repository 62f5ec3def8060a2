package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 2, whose disk is stalled, replaces another user's token with a part of the frontier. */
final class StalledLogTokenExchangeTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @Test
    void coversAWriteThatFollowsTheStallOnceTheFrontierHasPassedIt() {
        cluster.injectFault(NodeAction.DISK_STALL, 60 * SECOND, 2);
        cluster.runFor(5 * SECOND);
        Request.Write put = cluster.createPut(KEY);
        Context token = ((Reply.Done) cluster.sendRequest(0, put)).context();
        assertThat(findCoveringFrontier(token, 0)).isNull();
        cluster.runFor(SECOND);

        Context covering = findCoveringFrontier(token, 0);

        assertThat(covering).isNotNull();
        assertThat(covering.getDots()).isEmpty();
        assertThat(token.getDots()).isNotEmpty().allMatch(covering::coversByLimit);
        assertThat(cluster.sendGet(1, KEY, covering, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(put.version()));
        assertThat(cluster.sendGet(2, KEY, covering, Request.ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
    }

    @Test
    void coversNoLimitOrVersionFloorAboveTheFrontier() {
        cluster.injectFault(NodeAction.DISK_STALL, 60 * SECOND, 2);
        cluster.runFor(5 * SECOND);
        long nowMicros = cluster.getCluster().getTrueTimeMicros();

        assertThat(findCoveringFrontier(Context.of(0, nowMicros, List.of()), 0)).isNull();
        assertThat(findCoveringFrontier(Context.EMPTY, nowMicros)).isNull();
    }

    private @Nullable Context findCoveringFrontier(Context token, long minTimestamp) {
        var results = new ArrayList<@Nullable Context>();
        cluster.getNode(2)
                .runAction(
                        protocol -> results.add(protocol.getSiteSession().findCoveringFrontier(token, minTimestamp)));
        return results.getFirst();
    }
}
