package io.causalkv.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.bench.verify.Convergence;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReportSummaryTest {
    @ParameterizedTest
    @CsvSource({
        "12, 13, 30, MET, ^$",
        "12, 13, 45, UNPROVED, .*proves neither.*",
        "0, 40, 45, UNPROVED, .*proves neither.*",
        "30.5, 31, 32, MISSED, .*P6's limit of 30 s for convergence was missed"
    })
    void statesOnlyWhatTheBoundsOnConvergenceProve(
            double differedSeconds,
            double agreedSeconds,
            double confirmedSeconds,
            Convergence.LimitResult expectedResult,
            String expectedPattern) {
        Convergence.LimitResult result =
                new Convergence(differedSeconds, agreedSeconds, confirmedSeconds).evaluateLimit();

        assertThat(result).isEqualTo(expectedResult);
        assertThat(ReportSummary.formatLimitResult(result)).matches(expectedPattern);
    }
}
