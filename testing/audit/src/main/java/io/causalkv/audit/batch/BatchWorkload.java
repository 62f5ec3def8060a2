package io.causalkv.audit.batch;

import io.causalkv.audit.batch.Call.Outcome;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.client.model.CausalKvException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The random requests of one client. */
final class BatchWorkload {
    /** A client moves on to its next partition after this time, so that the loss of a write is not overwritten. */
    private static final long PARTITION_PERIOD_MICROS = 15_000_000;

    private static final int PARTITIONS_PER_CLIENT = 16;

    /** What the clients of a run share. Batches and expiries are sent only while {@code featuresEnabled} holds. */
    record Run(int clientCount, AtomicInteger lastWriteId, BooleanSupplier featuresEnabled, Consumer<Call> recorder) {
        int getPartitionCount() {
            return Call.SHARED_PARTITION_COUNT + clientCount * PARTITIONS_PER_CLIENT;
        }
    }

    private interface Request {
        Map<Integer, Integer> sendRequest() throws IOException;
    }

    private final Run run;
    private final int clientIndex;
    private final String session;
    private final ItemClient client;
    private final List<String> sites;
    private final Random random = new Random();
    private String site;
    private int readPartition;

    /** {@code client} is at the first of {@code sites}, and moves among them. */
    BatchWorkload(Run run, int clientIndex, String session, ItemClient client, List<String> sites) {
        this.run = run;
        this.clientIndex = clientIndex;
        this.session = session;
        this.client = client;
        this.sites = sites;
        site = sites.getFirst();
    }

    static int getCurrentPartition(int clientIndex) {
        long period = HistoryClock.readMicros() / PARTITION_PERIOD_MICROS;
        return Call.SHARED_PARTITION_COUNT
                + clientIndex * PARTITIONS_PER_CLIENT
                + (int) (period % PARTITIONS_PER_CLIENT);
    }

    void sendRandomRequest() throws InterruptedException {
        int choice = random.nextInt(100);
        boolean succeeded;
        if (choice < 12) {
            String nextSite = sites.get(random.nextInt(sites.size()));
            succeeded = recordRead("move", () -> {
                client.moveToSite(nextSite);
                site = nextSite;
                return Map.of();
            });
        } else {
            succeeded = choice < 32 ? sendWrite() : sendRead();
        }
        Thread.sleep(succeeded ? 1 + random.nextInt(12) : 50);
    }

    /** Returns whether all items of {@code partition} were read. */
    boolean readWholePartition(int partition) {
        return recordRead("multi-get", () -> client.readItems(listItems(partition, 0)));
    }

    private boolean sendWrite() {
        boolean featuresEnabled = run.featuresEnabled().getAsBoolean();
        int writeId = run.lastWriteId().incrementAndGet();
        Map<Integer, Integer> values = new TreeMap<>();
        int timeToLiveMillis = 0;
        if (featuresEnabled && random.nextInt(8) == 0) {
            listItems(random.nextInt(Call.SHARED_PARTITION_COUNT), 1).forEach(item -> values.put(item, writeId));
        } else {
            List<Integer> items = listItems(getCurrentPartition(clientIndex), 0);
            int stringItem = items.getFirst();
            int requiredItem = random.nextInt(3) == 0 ? stringItem : items.get(random.nextInt(items.size()));
            boolean isBatch = featuresEnabled && random.nextBoolean();
            for (int item : items) {
                if (item == requiredItem || (isBatch && random.nextInt(3) != 0)) {
                    values.put(item, item != stringItem && random.nextInt(6) == 0 ? Call.ABSENT : writeId);
                }
            }
            // Redis has no expiry for fields.
            boolean canExpire = client instanceof JavaItemClient || values.equals(Map.of(stringItem, writeId));
            if (featuresEnabled && canExpire && random.nextBoolean()) {
                timeToLiveMillis = 1 + random.nextInt(random.nextInt(4) == 0 ? 20_000 : 600);
            }
        }
        Duration timeToLive = Duration.ofMillis(timeToLiveMillis);
        return recordCall("write", writeId, timeToLive, values, () -> {
            client.writeItems(values, timeToLive);
            return values;
        });
    }

    private boolean sendRead() {
        if (random.nextInt(4) == 0) {
            readPartition = selectPartition();
        }
        int stringItem = readPartition * Call.ITEMS_PER_PARTITION;
        List<Integer> fields = listItems(readPartition, 1);
        return switch (random.nextInt(8)) {
            case 0 ->
                recordRead("scan", () -> {
                    Map<Integer, Integer> values = new TreeMap<>(client.scanFields(readPartition));
                    fields.forEach(item -> values.putIfAbsent(item, Call.ABSENT));
                    return values;
                });
            case 1 -> recordRead("multi-get", () -> client.readItems(fields));
            case 2 ->
                recordRead(
                        "multi-get",
                        () -> client.readItems(IntStream.generate(() -> selectPartition() * Call.ITEMS_PER_PARTITION)
                                .limit(4)
                                .distinct()
                                .boxed()
                                .toList()));
            case 3, 4 -> recordRead("get", () -> client.readItems(List.of(stringItem)));
            default -> recordRead("get", () -> client.readItems(List.of(fields.get(random.nextInt(fields.size())))));
        };
    }

    private int selectPartition() {
        return switch (random.nextInt(10)) {
            case 0 -> random.nextInt(Call.SHARED_PARTITION_COUNT);
            case 1 -> random.nextInt(run.getPartitionCount());
            case 2 -> getCurrentPartition(clientIndex);
            case 3, 4 -> getCurrentPartition(0);
            default -> getCurrentPartition(random.nextInt(run.clientCount()));
        };
    }

    private static List<Integer> listItems(int partition, int firstOffset) {
        return IntStream.range(firstOffset, Call.ITEMS_PER_PARTITION)
                .mapToObj(offset -> partition * Call.ITEMS_PER_PARTITION + offset)
                .toList();
    }

    private boolean recordRead(String name, Request request) {
        return recordCall(name, 0, Duration.ZERO, Map.of(), request);
    }

    private boolean recordCall(
            String name, int writeId, Duration timeToLive, Map<Integer, Integer> writtenValues, Request request) {
        long startMicros = HistoryClock.readMicros();
        Map<Integer, Integer> values = writtenValues;
        Outcome outcome = Outcome.SUCCEEDED;
        String error = "";
        try {
            values = request.sendRequest();
        } catch (CausalKvException e) {
            outcome = e.isIndeterminate() ? Outcome.INDETERMINATE : Outcome.REJECTED;
            error = " " + e.getCode() + " " + e.getMessage();
        } catch (RedisItemClient.ErrorReply e) {
            error = " " + e.getMessage();
            outcome = error.contains("indeterminate") ? Outcome.INDETERMINATE : Outcome.REJECTED;
        } catch (IOException e) {
            outcome = Outcome.INDETERMINATE;
            error = " " + e.getClass().getSimpleName();
        }
        run.recorder()
                .accept(new Call(
                        session,
                        startMicros,
                        HistoryClock.readMicros(),
                        writeId,
                        timeToLive.toMillis() * 1000,
                        values,
                        outcome,
                        name + "@" + site + error));
        return outcome == Outcome.SUCCEEDED;
    }
}
