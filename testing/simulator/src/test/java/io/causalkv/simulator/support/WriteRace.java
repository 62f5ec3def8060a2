package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.support.RaceHistory.ABSENT;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.support.RaceHistory.Operation;
import io.causalkv.simulator.support.RaceHistory.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delayed puts, batches and deletions of one partition race with transactions of several fields, which may have a version floor. */
public final class WriteRace {
    private static final List<Integer> FIELDS = List.of(0, 1, 2);
    private static final long MAX_START_MICROS = 200 * MILLISECOND;

    private final TransactionCluster cluster;
    private final SeededRandom random;
    private final Key partition;
    private final RaceHistory history = new RaceHistory();
    private int valueCount;
    private @Nullable Operation lastWrite;
    private long lastWriteTimestamp;

    /** Schedules the operations. */
    public WriteRace(TransactionCluster cluster, SeededRandom random, Key partition) {
        this.cluster = cluster;
        this.random = random;
        this.partition = partition;
        for (int count = random.nextInt(2, 5); count > 0; count--) {
            scheduleAction(random.nextLong(MAX_START_MICROS), this::startWrite);
        }
        long transactionMicros = random.nextLong(MAX_START_MICROS / 2, 3 * MAX_START_MICROS);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            scheduleAction(transactionMicros + random.nextLong(30 * MILLISECOND), this::startTransaction);
        }
    }

    public boolean hasIndeterminateWrite() {
        return history.hasIndeterminateWrite();
    }

    public void startGet() {
        int field = random.drawElement(FIELDS);
        var get = new Request.Get(
                0,
                createKey(field),
                Context.EMPTY,
                Request.ReadMode.LATEST,
                random.nextBoolean(),
                random.nextBoolean());
        sendRequest(get, reply -> {
            if (reply instanceof Reply.Value result) {
                history.addObservation(field, decodeValue(result.value()));
            }
        });
    }

    /** Call it once the replicas have converged. */
    public void checkHistory() {
        List<List<String>> states = cluster.nodes.getReplicas(partition).stream()
                .map(replica -> FIELDS.stream()
                        .map(field -> Objects.requireNonNullElse(
                                cluster.getValue(replica.getId(), createKey(field), Context.EMPTY), ABSENT))
                        .toList())
                .distinct()
                .toList();
        assertThat(states).as("the replicas' values of %s", partition).hasSize(1);
        assertThat(history.isValid(states.getFirst()))
                .as("%s ends as %s after %s", partition, states.getFirst(), history)
                .isTrue();
    }

    private void startWrite() {
        var version = new Version(cluster.nodes.getClusterTimeMicros(), random.nextLong());
        boolean deletesPartition = random.drawChance(0.15);
        Map<Integer, String> values = deletesPartition ? Map.of() : drawValues();
        var items = new ArrayList<WriteItem>();
        values.forEach((field, value) -> items.add(new WriteItem(
                createKey(field), version, value.equals(ABSENT) ? null : encodeText(value), Versioned.NO_EXPIRY)));
        if (deletesPartition) {
            items.add(new WriteItem(partition, version, null, Versioned.NO_EXPIRY));
            items.add(new WriteItem(PartitionHeader.createTombstoneKey(partition), version, null, Versioned.NO_EXPIRY));
        }
        items.sort(Comparator.comparing(WriteItem::key));
        Operation write = history.addWrite(version, deletesPartition ? addDeletes(values) : values);
        lastWrite = write;
        lastWriteTimestamp = version.timestamp();
        scheduleAction(
                random.drawOne(0L, 0L, random.nextLong(4 * MAX_START_MICROS)),
                () -> sendRequest(
                        new Request.Write(0, items, Context.EMPTY, false),
                        reply -> write.finishOperation(toOutcome(reply), Map.of())));
    }

    private void startTransaction() {
        boolean deletesPartition = random.drawChance(0.3);
        Map<Integer, String> values = deletesPartition && random.nextBoolean() ? Map.of() : drawValues();
        Map<Integer, String> written = deletesPartition ? addDeletes(values) : values;
        var steps = new ArrayList<Step>();
        written.keySet().forEach(field -> steps.add(new Step.Read(createKey(field))));
        if (deletesPartition) {
            steps.add(new Step.DeletePartition(partition));
        }
        values.forEach((field, value) -> steps.add(
                value.equals(ABSENT)
                        ? new Step.Delete(createKey(field))
                        : new Step.Put(createKey(field), encodeText(value))));
        Operation failedWrite = random.drawChance(0.3) ? lastWrite : null;
        Operation transaction = history.addTransaction(written, deletesPartition, failedWrite);
        var bounds = new AttemptBounds(failedWrite == null ? 0 : lastWriteTimestamp, 0, 0);
        sendRequest(new Request.Transact(0, new Transaction(List.of(), steps), Context.EMPTY, 0, bounds), reply -> {
            var readValues = new TreeMap<Integer, String>();
            if (reply instanceof Reply.Transacted transacted) {
                for (int field : written.keySet()) {
                    WriteItem item = transacted
                            .outcome()
                            .results()
                            .get(readValues.size())
                            .findItem();
                    readValues.put(field, decodeValue(item == null ? null : item.value()));
                    history.addObservation(field, readValues.lastEntry().getValue());
                }
            }
            transaction.finishOperation(toOutcome(reply), readValues);
        });
    }

    private Map<Integer, String> drawValues() {
        var values = new TreeMap<Integer, String>();
        String value = "value" + valueCount++;
        random.drawSample(FIELDS, random.drawOne(1, 2, 2, 3))
                .forEach(field -> values.put(field, random.drawChance(0.1) ? ABSENT : value));
        return values;
    }

    private static Map<Integer, String> addDeletes(Map<Integer, String> values) {
        var extended = new TreeMap<>(values);
        FIELDS.forEach(field -> extended.putIfAbsent(field, ABSENT));
        return extended;
    }

    private static Outcome toOutcome(Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            return failure.code() == ErrorCode.WRITE_ABORTED ? Outcome.INDETERMINATE : Outcome.REJECTED;
        }
        return Outcome.ACKNOWLEDGED;
    }

    private void sendRequest(Request request, Consumer<Reply> onReply) {
        SimulatedNode node = random.drawElement(cluster.nodes.getReplicas(partition));
        node.runAction(protocol -> protocol.handleRequest(request, onReply));
    }

    private void scheduleAction(long delayMicros, Runnable action) {
        cluster.nodes.getEnvironment().events().scheduleAfter(delayMicros, action);
    }

    private Key createKey(int field) {
        return partition.withSortKey(encodeText("field" + field));
    }

    private static String decodeValue(byte @Nullable [] value) {
        return value == null ? ABSENT : new String(value, UTF_8);
    }
}
