package io.causalkv.bench.checkout;

import static io.causalkv.bench.plan.RunClock.MICROS_PER_SECOND;

import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.report.Percentiles;
import io.causalkv.bench.workload.Checkout;
import io.causalkv.core.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** What the buyers were told, and its comparison with the counters. Thread-safe. */
final class SalesLedger {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final int MAX_PROBLEM_COUNT = 10;

    private final Checkout checkout;
    /** For each listing, the counter values that its sales have returned. */
    private final List<BitSet> soldUnits;

    private final BitSet soldOutListings = new BitSet();
    private final long[] soldCountsBySecond;
    private final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
    private final Histogram excessMicros = new Histogram(SIGNIFICANT_DIGITS);
    private final List<CheckoutReport.Pause> pauses = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private final Map<ErrorCode, Long> errorCounts = new EnumMap<>(ErrorCode.class);
    private long soldCount;
    private long leftCount;
    private long soldOutCount;
    private long replayedCount;
    private long lastReplyMicros;

    SalesLedger(Checkout checkout, int durationSeconds) {
        this.checkout = checkout;
        soldUnits = Stream.generate(BitSet::new).limit(checkout.listingCount()).toList();
        soldCountsBySecond = new long[durationSeconds];
    }

    /** Records a decrement of the listing's counter to {@code unitNumber}. */
    synchronized void recordSale(int listingIndex, long unitNumber, long nowMicros) {
        BitSet units = soldUnits.get(listingIndex);
        if (unitNumber < 0 || unitNumber >= checkout.stock()) {
            addProblem("listing " + listingIndex + " sold unit " + unitNumber + ", which is outside its stock");
        } else if (units.get((int) unitNumber)) {
            addProblem("listing " + listingIndex + " sold unit " + unitNumber + " twice");
        } else {
            units.set((int) unitNumber);
        }
        soldCount++;
        int second = RunClock.toSecond(nowMicros);
        if (second >= 0 && second < soldCountsBySecond.length) {
            soldCountsBySecond[second]++;
        }
    }

    synchronized void recordSoldOut(int listingIndex) {
        soldOutListings.set(listingIndex);
        soldOutCount++;
    }

    /** Records the time of a transaction, with its retries. */
    synchronized void recordReply(long startMicros, long endMicros, boolean isReplayed) {
        replayedCount += isReplayed ? 1 : 0;
        latencyMicros.recordValue(endMicros - startMicros);
        if (endMicros - lastReplyMicros > MICROS_PER_SECOND) {
            pauses.add(new CheckoutReport.Pause(
                    (double) lastReplyMicros / MICROS_PER_SECOND,
                    (double) (endMicros - lastReplyMicros) / MICROS_PER_SECOND));
        }
        lastReplyMicros = Math.max(lastReplyMicros, endMicros);
    }

    synchronized void recordRetry(ErrorCode code) {
        errorCounts.merge(code, 1L, Long::sum);
    }

    synchronized void recordExcess(long durationMicros) {
        excessMicros.recordValue(Math.max(0, durationMicros));
    }

    /** Call it once for each listing, after the last purchase. */
    synchronized void checkCounter(int listingIndex, long value) {
        leftCount += value;
        int distinctCount = soldUnits.get(listingIndex).cardinality();
        if (value + distinctCount != checkout.stock()) {
            addProblem(String.format(
                    Locale.ROOT,
                    "listing %d sold %d of stock=%d units, but its counter is %d",
                    listingIndex,
                    distinctCount,
                    checkout.stock(),
                    value));
        } else if (soldOutListings.get(listingIndex) && value != 0) {
            addProblem("listing " + listingIndex + " was reported as sold out, but its counter is " + value);
        }
    }

    synchronized void addProblem(String problem) {
        if (problems.size() < MAX_PROBLEM_COUNT) {
            problems.add("checkout: " + problem);
        }
    }

    synchronized List<String> listProblems() {
        return List.copyOf(problems);
    }

    synchronized CheckoutReport createReport() {
        return new CheckoutReport(
                (long) checkout.stock() * checkout.listingCount(),
                soldCount,
                leftCount,
                soldOutCount,
                replayedCount,
                new EnumMap<>(errorCounts),
                Percentiles.ofMicros(latencyMicros),
                Percentiles.ofMicros(excessMicros),
                List.copyOf(pauses),
                Arrays.stream(soldCountsBySecond).boxed().toList());
    }
}
