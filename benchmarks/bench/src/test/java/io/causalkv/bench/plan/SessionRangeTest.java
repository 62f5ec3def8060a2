package io.causalkv.bench.plan;

import static io.causalkv.bench.TestPlans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SessionRangeTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 5", "7, 3", "12, 2", "100, 1"})
    void givesEachSessionToOneThreadAndEachGeneratorTwoSites(int generatorCount, int threadCount) {
        RunPlan plan = createPlan("");
        int nextSessionId = 0;
        for (int index = 0; index < generatorCount; index++) {
            List<SessionRange> ranges =
                    SessionRange.assignRanges(plan, new GeneratorShare(index, generatorCount), threadCount);
            assertThat(ranges.stream().map(SessionRange::homeIndex).distinct()).hasSizeGreaterThan(1);
            for (SessionRange range : ranges) {
                assertThat(range.firstSessionId()).isEqualTo(nextSessionId);
                nextSessionId += range.sessionCount();
            }
        }
        assertThat(nextSessionId).isEqualTo(1200);
    }

    @Test
    void followsSiteWeights() {
        RunPlan plan = createPlan("site_weights: {ap1: 0.1, sa2: 0.2}");

        assertThat(SessionRange.assignRanges(plan, GeneratorShare.WHOLE, 1))
                .containsExactly(new SessionRange(0, 0, 0, 400), new SessionRange(0, 11, 400, 800));
    }
}
