package io.causalkv.checker;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Times the checker on a synthetic history at 1,000,000 operations per second: 200,000 sessions at 12 sites, 1,000,000
 * keys with a Zipf-like popularity, and 85% reads.
 *
 * <p>Arguments: the operation count, the replication delay in microseconds, and whether the sites form two halves that
 * never hear from each other. A session sees its own site's writes at once, and other sites' writes after the delay.
 * That is causal, because every write reaches all other sites at the same time.
 */
final class CheckerBenchmark {
    private static final int SESSION_COUNT = 200_000;
    private static final int SITE_COUNT = 12;
    private static final int KEY_COUNT = 1_000_000;

    private CheckerBenchmark() {}

    public static void main(String[] arguments) {
        try (var history = new History()) {
            generateHistory(
                    history,
                    Integer.parseInt(arguments[0]),
                    Integer.parseInt(arguments[1]),
                    Boolean.parseBoolean(arguments[2]));
            long startNanos = System.nanoTime();
            CheckResult result = HistoryChecker.checkHistory(history);
            System.out.printf(
                    "%d operations, %d violations, %.1f s%n",
                    result.operationCount(), result.getViolationCount(), (System.nanoTime() - startNanos) / 1e9);
        }
    }

    private static void generateHistory(History history, int operationCount, int delayMicros, boolean isPartitioned) {
        var random = new SplittableRandom(1);
        List<Recorder> recorders =
                Stream.generate(history::createRecorder).limit(SITE_COUNT).toList();
        int[] timestamps = new int[KEY_COUNT * SITE_COUNT];
        var pendingItems = new IntArrayFIFOQueue();
        var pendingTimes = new LongArrayFIFOQueue();
        for (int key = 0; key < KEY_COUNT; key++) {
            recorders.getFirst().recordPreload(key, 0, 0, 0);
        }
        for (int time = 1; time <= operationCount; time++) {
            while (!pendingTimes.isEmpty() && pendingTimes.firstLong() + delayMicros <= time) {
                replicateWrite(timestamps, pendingItems.dequeueInt(), (int) pendingTimes.dequeueLong(), isPartitioned);
            }
            int session = random.nextInt(SESSION_COUNT);
            int site = session % SITE_COUNT;
            int key = (int) Math.pow(KEY_COUNT, random.nextDouble()) - 1;
            int item = key * SITE_COUNT + site;
            Recorder recorder = recorders.get(site).beginOperation(session, site, time, time);
            if (random.nextInt(100) < 85) {
                recorder.recordValueRead(key, timestamps[item], 0, 0);
            } else {
                recorder.recordPut(key, time, 0, 0, Outcome.OK);
                timestamps[item] = time;
                pendingItems.enqueue(item);
                pendingTimes.enqueue(time);
            }
        }
    }

    private static void replicateWrite(int[] timestamps, int item, int timestamp, boolean isPartitioned) {
        int firstItem = item - item % SITE_COUNT;
        for (int replica = firstItem; replica < firstItem + SITE_COUNT; replica++) {
            if (!isPartitioned || replica % 2 == item % 2) {
                timestamps[replica] = Math.max(timestamps[replica], timestamp);
            }
        }
    }
}
