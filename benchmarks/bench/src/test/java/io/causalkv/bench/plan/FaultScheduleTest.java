package io.causalkv.bench.plan;

import static io.causalkv.bench.TestPlans.MAP;
import static io.causalkv.bench.TestPlans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FaultScheduleTest {
    private static final long SECOND = RunClock.MICROS_PER_SECOND;
    private static final Shard SHARD = createShard("na1", "na4", "eu1");

    private final FaultSchedule schedule = createPlan("""
            faults:
              - {at_s: 10, for_s: 20, action: power_loss, target: "group:power-na"}
              - {at_s: 20, for_s: 20, action: partition, target: "group:fiber-eu"}
              - {at_s: 50, action: one_way_partition, target: "site:na4", from: "site:na1"}
            """).schedule();

    @Test
    void healsAtTheEndAtTheLatest() {
        assertThat(schedule.getEvents())
                .extracting(event -> event.timeMicros() / SECOND)
                .containsExactly(10L, 20L, 30L, 40L, 50L, 60L);
        assertThat(schedule.getPeriodAt(60 * SECOND).getFaults()).isEmpty();
    }

    @Test
    void judgesFromThreeSecondsAfterEachEvent() {
        assertThat(schedule.isJudged(0, SECOND)).isTrue();
        assertThat(schedule.isJudged(-1, SECOND)).isFalse();
        assertThat(schedule.isJudged(9 * SECOND, 14 * SECOND)).isFalse();
        assertThat(schedule.isJudged(13 * SECOND - 1, 14 * SECOND)).isFalse();
        assertThat(schedule.isJudged(13 * SECOND, 14 * SECOND)).isTrue();
    }

    @Test
    void excludesFiveSecondsAfterEachEventFromTheSteadyOnes() {
        assertThat(IntStream.range(0, 30).filter(second -> !schedule.isSteady(second)))
                .containsExactly(10, 11, 12, 13, 14, 20, 21, 22, 23, 24);
    }

    @Test
    void treatsCrashedAndCutOffSitesAsDown() {
        FaultPeriod period = schedule.getPeriodAt(25 * SECOND);

        assertThat(MAP.getSites().stream().filter(site -> period.isSiteDown(site.id())))
                .extracting(Site::name)
                .containsExactly("eu1", "eu2", "na1", "na2", "na3");
        assertThat(period.isSiteDown(period.findUsableSite(getSite("eu1").id())))
                .isFalse();
    }

    @Test
    void computesBudgetsWithNoFault() {
        assertThat(computeBudget("na1", 0))
                .isEqualTo(new LatencyBudget(true, getSite("na1").id(), true, 5_000, 62_000 + 15_000));
        assertThat(computeBudget("na2", 0))
                .isEqualTo(new LatencyBudget(false, getSite("na1").id(), true, 40_000, 30_000 + 62_000 + 15_000));
    }

    @Test
    void computesBudgetsFromTheLiveReplicas() {
        assertThat(computeBudget("sa1", 15))
                .isEqualTo(new LatencyBudget(false, getSite("na4").id(), true, 182_000, 172_000 + 132_000 + 15_000));
        assertThat(computeBudget("sa1", 25).writable()).isFalse();
        assertThat(computeBudget("na1", 55).writeMicros()).isEqualTo(78_000 + 15_000);
    }

    private LatencyBudget computeBudget(String siteName, int second) {
        return LatencyBudget.computeBudget(MAP, schedule.getPeriodAt(second * SECOND), getSite(siteName), SHARD);
    }

    private static Site getSite(String name) {
        return MAP.findSite(name);
    }

    private static Shard createShard(String... siteNames) {
        List<Member> members = MAP.getNodes().stream()
                .filter(node -> Arrays.asList(siteNames)
                        .contains(MAP.getSiteOf(node.id()).name()))
                .map(node -> Member.createFounder(node.id()))
                .toList();
        return new Shard(0, Shard.NO_PARENT, 0, members);
    }
}
