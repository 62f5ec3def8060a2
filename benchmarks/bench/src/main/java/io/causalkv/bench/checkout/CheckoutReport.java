package io.causalkv.bench.checkout;

import io.causalkv.bench.report.Percentiles;
import io.causalkv.core.ErrorCode;
import java.util.List;
import java.util.Map;

/**
 * The outcome of a workload's purchases. docs/benchmarking.md defines the fields.
 *
 * @param stock the initial units of all listings
 * @param excessMs by how much the transactions of steady seconds exceeded their round trips
 * @param pauses the periods of more than a second in which no transaction ended
 */
public record CheckoutReport(
        long stock,
        long unitsSold,
        long unitsLeft,
        long soldOutReplies,
        long replayedReceipts,
        Map<ErrorCode, Long> retriedErrors,
        Percentiles transactionMs,
        Percentiles excessMs,
        List<Pause> pauses,
        List<Long> unitsSoldBySecond) {

    public record Pause(double startS, double durationS) {}
}
