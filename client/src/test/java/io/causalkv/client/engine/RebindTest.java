package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RebindTest extends EngineFixture {
    @Test
    void rebindsToTheNearestSiteWhenTheBoundOneFallsSilent() {
        cluster.nodes.get(0).mode = Mode.SILENT;

        cluster.runFor(800_000);
        runPut().getResult();

        assertThat(getBoundSite()).isEqualTo("s1");
        assertThat(cluster.received)
                .filteredOn(entry -> entry.request() instanceof Request.Write)
                .extracting(FakeCluster.Received::site)
                .containsExactly("s1");
    }

    @Test
    void passesOverSitesThatAreDownOrUnavailable() {
        cluster.nodes.get(0).available = false;
        cluster.nodes.get(1).mode = Mode.SILENT;
        cluster.nodes.get(2).available = false;

        cluster.runFor(300_000);

        assertThat(getBoundSite()).isEqualTo("s3");
    }

    @Test
    void leavesASiteThatIsCutOffBeforeItsNodeReportsIt() {
        cluster.map = FakeCluster.createMap(0, 1, 2, 3);
        restartEngine(CONFIG);
        cluster.cutOffSite = "s0";

        Outcome<ReadResult> outcome = runGet();

        assertThat(outcome.getResult().isFound()).isFalse();
        assertThat(outcome.latencyMicros).isLessThan(1_100_000);
        assertThat(getBoundSite()).isEqualTo("s1");
    }

    @Test
    void staysWhileOneIndependentSiteAnswers() {
        cluster.map = FakeCluster.createMap(0, 1, 2, 3);
        restartEngine(CONFIG);
        cluster.nodes.get(1).mode = Mode.SILENT;
        cluster.nodes.get(2).mode = Mode.SILENT;

        runGet().getResult();
        cluster.runFor(3_000_000);

        assertThat(engine.getCounters().getRebindCount()).isZero();
    }

    @Test
    void staysAtAnIsolatedSiteIfNoneIsAvailable() {
        cluster.nodes.forEach(node -> node.available = false);

        cluster.runFor(3_000_000);

        assertThat(runGet().getResult().isFound()).isFalse();
        assertThat(getBoundSite()).isEqualTo("s0");
    }

    @Test
    void staysIfRebindingIsDisabled() {
        restartEngine(CONFIG.withRebindEnabled(false));
        cluster.nodes.get(0).mode = Mode.SILENT;

        cluster.runFor(3_000_000);

        assertThat(runPut().getResult()).isNotNull();
        assertThat(getBoundSite()).isEqualTo("s0");
    }

    @Test
    void returnsGraduallyAfterTheHeal() {
        cluster.nodes.get(0).mode = Mode.SILENT;
        cluster.runFor(10_000_000);
        cluster.nodes.get(0).mode = Mode.UP;

        var returnedCounts = new ArrayList<Integer>();
        for (int second = 0; second < 14; second++) {
            cluster.received.clear();
            for (int index = 0; index < 1000; index++) {
                engine.getValue(session, KEY, Callback.of(result -> {}, failure -> {
                    throw new AssertionError(failure);
                }));
                cluster.runFor(1000);
            }
            returnedCounts.add(Collections.frequency(cluster.listReceivers(Request.Get.class), 0));
        }

        assertThat(returnedCounts).startsWith(0).endsWith(1000).isSorted();
        assertThat(returnedCounts)
                .filteredOn(count -> count > 0 && count < 1000)
                .hasSizeGreaterThanOrEqualTo(4);
        assertThat(getBoundSite()).isEqualTo("s0");
    }

    @Test
    void stretchesTheReturnOverTheConfiguredPeriod() {
        restartEngine(CONFIG.withReturnPeriodMicros(60_000_000));
        cluster.nodes.get(0).mode = Mode.SILENT;
        cluster.runFor(10_000_000);
        cluster.nodes.get(0).mode = Mode.UP;

        cluster.runFor(60_000_000);
        assertThat(getBoundSite()).isEqualTo("s1");
        cluster.runFor(60_000_000);
        assertThat(getBoundSite()).isEqualTo("s0");
    }

    @Test
    void sendsOnlyAFewPingsToOneNodeWhileIdle() {
        runPut().getResult();
        cluster.received.clear();

        cluster.runFor(10_000_000);

        assertThat(cluster.received).hasSizeLessThanOrEqualTo(101).allMatch(entry -> entry.nodeId() == 0);
    }
}
