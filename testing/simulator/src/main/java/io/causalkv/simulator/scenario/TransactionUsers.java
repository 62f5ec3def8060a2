package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Users that run transactions on a few of the workload's partitions, and plain writes, atomic batches and reads of the same keys. */
public final class TransactionUsers {
    private static final int USER_COUNT = 10;
    private static final int MAX_PARTITION_COUNT = 4;
    private static final int RECEIPTS_PER_PARTITION = 40;
    private static final long MAX_THINK_MICROS = 100 * MILLISECOND;
    private static final long TIMEOUT_MICROS = 4 * SECOND;

    private final SimulatedCluster cluster;
    private final WriteLedger ledger;
    private final OperationListener listener;
    private final SeededRandom random;
    private final List<Key> workloadKeys;

    /** One of the workload's keys in each partition. */
    private final List<Key> sharedKeys;

    private final List<SimulatedClient> clients;
    /** Their writes time out in flight, and so arrive after the session's next operation has begun. */
    private final List<SimulatedClient> shortTimeoutClients;

    private final int[] receiptCounts = new int[MAX_PARTITION_COUNT];
    private final long counterMinimum;
    private int sessionCount;
    private int valueCount;
    private int activeUserCount;
    private boolean stopping;

    /** Starts the users. {@code ledger} must have the keys of {@link #listKeys}. */
    public TransactionUsers(
            SimulatedCluster cluster, WriteLedger ledger, OperationListener listener, List<Key> workloadKeys) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.listener = listener;
        this.workloadKeys = workloadKeys;
        random = cluster.getEnvironment().random().splitSource();
        sharedKeys = selectSharedKeys(workloadKeys);
        counterMinimum = random.drawOne(-15, -1000, -1000);
        EngineConfig config = EngineConfig.DEFAULT.withTimeoutMicros(TIMEOUT_MICROS);
        clients = cluster.getMap().getSites().stream()
                .map(site -> new SimulatedClient(cluster, site, config))
                .toList();
        shortTimeoutClients = cluster.getMap().getSites().stream()
                .map(site -> new SimulatedClient(
                        cluster, site, config.withTimeoutMicros(random.drawBetween(MILLISECOND, MAX_THINK_MICROS))))
                .toList();
        for (; activeUserCount < USER_COUNT; activeUserCount++) {
            scheduleOperation(createSession());
        }
    }

    /** Returns {@code workloadKeys}, and the further keys that the users write. */
    public static List<Key> listKeys(List<Key> workloadKeys) {
        var keys = new ArrayList<>(workloadKeys);
        for (Key key : selectSharedKeys(workloadKeys)) {
            Stream.concat(
                            Stream.of("item", "stock"),
                            IntStream.range(0, RECEIPTS_PER_PARTITION).mapToObj(number -> "receipt" + number))
                    .forEach(sortKey -> keys.add(withSortKey(key, sortKey)));
        }
        return keys;
    }

    public void stopUsers() {
        stopping = true;
    }

    public boolean isIdle() {
        return activeUserCount == 0;
    }

    private static List<Key> selectSharedKeys(List<Key> workloadKeys) {
        var keys = new ArrayList<Key>();
        for (Key key : workloadKeys) {
            if (keys.size() < MAX_PARTITION_COUNT && keys.stream().noneMatch(key::isInSamePartition)) {
                keys.add(key);
            }
        }
        return keys;
    }

    private static Key withSortKey(Key key, String sortKey) {
        return key.withSortKey(sortKey.getBytes(UTF_8));
    }

    private CheckedSession createSession() {
        return new CheckedSession("txn" + sessionCount++, cluster, ledger, listener, random.drawElement(clients));
    }

    private CheckedSession continueSession(CheckedSession source) {
        CheckedSession session = createSession();
        session.importToken(source);
        return session;
    }

    private void scheduleOperation(CheckedSession previous) {
        cluster.getEnvironment().events().scheduleAfter(random.drawBetween(1, MAX_THINK_MICROS), () -> {
            if (stopping) {
                activeUserCount--;
                return;
            }
            CheckedSession session = random.drawChance(0.2) ? createSession() : previous;
            startOperation(session, () -> scheduleOperation(session));
        });
    }

    private void startOperation(CheckedSession session, Runnable onDone) {
        int partitionIndex = random.nextInt(sharedKeys.size());
        Key shared = sharedKeys.get(partitionIndex);
        Key counter = withSortKey(shared, "stock");
        List<Key> keys = random.drawSample(List.of(shared, withSortKey(shared, "item")), 2);
        Key key = keys.getFirst();
        var decrement = new Step.Add(counter, -1, counterMinimum);
        var steps = new ArrayList<>(drawMutation(key));
        if (random.nextBoolean()) {
            steps.addAll(drawMutation(keys.getLast()));
        }
        if (random.drawChance(0.3)) {
            steps.addFirst(decrement);
        }
        switch (random.nextInt(17)) {
            case 0, 1, 2 -> runTransaction(session, partitionIndex, List.of(), List.of(decrement), onDone);
            case 3, 4 -> runTransaction(session, partitionIndex, List.of(), steps, onDone);
            case 5 -> runTransaction(session, partitionIndex, List.of(new Condition.Absent(key)), steps, onDone);
            case 6 ->
                session.getValue(
                        key,
                        Callback.of(
                                result -> {
                                    Version version = result.isFound() ? result.version() : null;
                                    Condition condition = version == null
                                            ? new Condition.Absent(key)
                                            : new Condition.VersionEquals(key, version);
                                    runTransaction(session, partitionIndex, List.of(condition), steps, onDone);
                                },
                                _ -> onDone.run()));
            case 7, 8 -> session.runTransaction(Transaction.of(new Step.Read(key), new Step.Read(counter)), onDone);
            // The transaction's session does not know of the write, which may still be undecided at the leader.
            case 9, 10 ->
                startPlainWrite(
                        session, key, () -> runTransaction(createSession(), partitionIndex, List.of(), steps, onDone));
            case 11 -> startPlainWrite(session, random.drawElement(workloadKeys), onDone);
            case 12, 13 -> writeBatch(session, keys, onDone);
            case 14 -> {
                session.moveToClient(random.drawElement(shortTimeoutClients));
                startPlainWrite(session, key, () -> {
                    session.moveToClient(random.drawElement(clients));
                    Runnable transact = () -> runTransaction(
                            random.nextBoolean() ? session : continueSession(session),
                            partitionIndex,
                            List.of(),
                            steps,
                            onDone);
                    // A later write puts the context above the version floor.
                    if (random.nextBoolean()) {
                        startPlainWrite(session, random.drawElement(workloadKeys), transact);
                    } else {
                        transact.run();
                    }
                });
            }
            default ->
                session.getValues(
                        List.of(key, keys.getLast(), counter), Callback.of(_ -> onDone.run(), _ -> onDone.run()));
        }
    }

    private void startPlainWrite(CheckedSession session, Key key, Runnable onDone) {
        if (random.drawChance(0.3) && ledger.canBeginDelete(key)) {
            session.deleteValue(key, Callback.of(_ -> onDone.run(), _ -> onDone.run()));
        } else {
            session.putValue(key, 0, drawExpiration(0.2), Callback.of(_ -> onDone.run(), _ -> onDone.run()));
        }
    }

    private void writeBatch(CheckedSession session, List<Key> keys, Runnable onDone) {
        session.writeAtomically(
                keys.stream()
                        .map(key -> new Mutation(key, new byte[0], drawExpiration(0.1)))
                        .toList(),
                Callback.of(_ -> onDone.run(), _ -> onDone.run()));
    }

    private void runTransaction(
            CheckedSession session, int partitionIndex, List<Condition> conditions, List<Step> steps, Runnable onDone) {
        var transaction = new Transaction(conditions, steps);
        if (receiptCounts[partitionIndex] < RECEIPTS_PER_PARTITION && random.nextBoolean()) {
            Key key = withSortKey(transaction.getKey(), "receipt" + receiptCounts[partitionIndex]++);
            transaction = transaction.withReceipt(new Receipt(key, Expiration.NEVER));
        }
        session.runTransaction(transaction, onDone);
    }

    /** The reads tell the oracle the base and the result. */
    private List<Step> drawMutation(Key key) {
        Step mutation = switch (random.nextInt(8)) {
            case 0 -> new Step.Delete(key);
            case 1 -> new Step.SetExpiry(key, drawExpiration(0.7));
            default -> new Step.Put(key, ("value" + valueCount++).getBytes(UTF_8), drawExpiration(0.1));
        };
        return List.of(new Step.Read(key), mutation, new Step.Read(key));
    }

    private Expiration drawExpiration(double probability) {
        return random.drawChance(probability)
                ? Expiration.ofTimeToLive(Duration.ofMillis(random.drawOne(30, 300, 3000)))
                : Expiration.NEVER;
    }
}
