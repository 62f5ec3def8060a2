package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.runtime.SeededRandom;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One session, which moves between sites, and checks what it reads of hashes. Every value is unique.
 *
 * <p>It alone writes its <em>own</em> hash, which must equal a sequential Redis hash while replicas fail, sweep and purge. After an
 * indeterminate write it takes a new one. All users write the <em>shared</em> hashes concurrently. There no value may return once
 * the session has seen it deleted, and the field {@code expiring}, which is written only with an expiry, must always have one.
 */
public final class HashUser {
    private static final List<String> FIELD_NAMES = List.of("a", "b", "c");
    private static final long DISTANT_MICROS = 100_000 * SECOND;

    private final String name;
    private final SimulatedCluster cluster;
    private final List<ClientEngine> engines;
    private final List<Key> sharedHashes;
    private final SeededRandom random;
    private final SessionState session = new SessionState();

    private Key ownHash;
    private final Map<Key, String> ownFields = new TreeMap<>();
    private long ownExpiry = Versioned.NO_EXPIRY;

    private final Map<Key, String> seenValuesByKey = new TreeMap<>();
    private final Set<String> deletedValues = new HashSet<>();
    private int valueCount;
    private int checkCount;
    private boolean isStopping;

    public HashUser(String name, SimulatedCluster cluster, List<ClientEngine> engines, List<Key> sharedHashes) {
        this.name = name;
        this.cluster = cluster;
        this.engines = engines;
        this.sharedHashes = sharedHashes;
        random = cluster.getEnvironment().random().splitSource();
        ownHash = Key.of("k", createValue());
        scheduleOperation();
    }

    /** Lets the user only read from now on. */
    public void stopWrites() {
        isStopping = true;
    }

    public int getCheckCount() {
        return checkCount;
    }

    private void scheduleOperation() {
        cluster.getEnvironment()
                .events()
                .scheduleAfter(random.drawOne(0L, 0L, 20 * MILLISECOND, 300 * MILLISECOND), this::startOperation);
    }

    private void startOperation() {
        ClientEngine engine = random.drawElement(engines);
        boolean writes = !isStopping && random.nextBoolean();
        if (random.nextBoolean()) {
            Key hash = random.drawElement(sharedHashes);
            if (writes) {
                writeSharedHash(engine, hash);
            } else {
                readHash(engine, hash, this::checkSharedFields, this::checkSharedFirstField);
            }
        } else if (writes && !expiresSoon()) {
            writeOwnHash(engine);
        } else {
            readHash(engine, ownHash, this::checkOwnFields, this::checkOwnFirstField);
        }
    }

    /** A write just before the expiry would leave two possible states. */
    private boolean expiresSoon() {
        return ownExpiry < cluster.getClusterTimeMicros() + DISTANT_MICROS / 2;
    }

    private void writeOwnHash(ClientEngine engine) {
        Key field = drawField(ownHash);
        String value = createValue();
        switch (random.nextInt(8)) {
            case 0, 1 ->
                engine.putValue(session, field, encodeText(value), applyOnSuccess(() -> ownFields.put(field, value)));
            case 2 -> engine.deleteValue(session, field, applyOnSuccess(() -> ownFields.remove(field)));
            case 3 -> engine.writeAtomically(session, createDeletion(ownHash), applyOnSuccess(ownFields::clear));
            case 4 -> {
                List<Mutation> batch = createDeletion(ownHash);
                batch.add(new Mutation(field, encodeText(value)));
                engine.writeAtomically(session, batch, applyOnSuccess(() -> {
                    ownFields.clear();
                    ownFields.put(field, value);
                    ownExpiry = Versioned.NO_EXPIRY;
                }));
            }
            case 5 ->
                engine.runTransaction(
                        session,
                        Transaction.of(new Step.Put(field, encodeText(value))),
                        applyOnSuccess(() -> ownFields.put(field, value)));
            case 6 ->
                engine.runTransaction(
                        session,
                        Transaction.of(random.nextBoolean() ? new Step.Delete(field) : new Step.DeletePartition(field)),
                        Callback.of(
                                outcome -> applyDelete(
                                        field, outcome.getLastResult().version() == null),
                                _ -> replaceOwnHash()));
            default -> {
                long expiry = drawExpiry();
                engine.runTransaction(
                        session,
                        Transaction.of(createExpire(ownHash, expiry)),
                        applyOnSuccess(() -> ownExpiry = expiry));
            }
        }
    }

    private void applyDelete(Key field, boolean deletesAll) {
        ownFields.keySet().removeIf(key -> deletesAll || key.equals(field));
        finishOwnWrite();
    }

    private <T> Callback<T> applyOnSuccess(Runnable change) {
        return Callback.of(
                _ -> {
                    change.run();
                    finishOwnWrite();
                },
                failure -> {
                    if (failure.isIndeterminate()) {
                        replaceOwnHash();
                    } else {
                        scheduleOperation();
                    }
                });
    }

    private void finishOwnWrite() {
        ownExpiry = ownFields.isEmpty() ? Versioned.NO_EXPIRY : ownExpiry;
        scheduleOperation();
    }

    private void replaceOwnHash() {
        ownHash = Key.of("k", createValue());
        ownFields.clear();
        finishOwnWrite();
    }

    private void writeSharedHash(ClientEngine engine, Key hash) {
        Key field = drawField(hash);
        byte[] value = encodeText(createValue());
        switch (random.nextInt(7)) {
            case 0, 1 -> engine.putValue(session, field, value, continueAfter(_ -> {}));
            case 2 -> engine.deleteValue(session, field, continueAfter(_ -> {}));
            case 3 -> engine.writeAtomically(session, createDeletion(hash), continueAfter(_ -> {}));
            case 4 ->
                engine.runTransaction(session, Transaction.of(new Step.Put(field, value)), continueAfter(_ -> {}));
            default ->
                engine.runTransaction(
                        session,
                        Transaction.of(
                                new Step.Put(hash.withSortKey(encodeText("expiring")), value),
                                createExpire(hash, drawExpiry())),
                        continueAfter(_ -> {}));
        }
    }

    /** {@code fieldCheck} gets the keys that were read, and the results of those that were found. */
    private void readHash(
            ClientEngine engine, Key hash, FieldCheck fieldCheck, Consumer<List<ReadResult>> firstFieldCheck) {
        List<Key> allKeys = FIELD_NAMES.stream()
                .map(field -> hash.withSortKey(encodeText(field)))
                .toList();
        Key field = drawField(hash);
        var range = new KeyRange(hash, null);
        switch (random.nextInt(5)) {
            case 0 ->
                engine.getValue(
                        session,
                        field,
                        continueAfter(result -> fieldCheck.checkFields(List.of(field), toTexts(List.of(result)))));
            case 1 ->
                engine.getValues(
                        session, allKeys, continueAfter(results -> fieldCheck.checkFields(allKeys, toTexts(results))));
            case 2 ->
                engine.getRange(
                        session, range, continueAfter(results -> fieldCheck.checkFields(allKeys, toTexts(results))));
            case 3 ->
                engine.runTransaction(
                        session,
                        Transaction.of(new Step.ReadPartition(hash, true)),
                        continueAfter(outcome -> fieldCheck.checkFields(
                                allKeys,
                                toTexts(outcome.getLastResult().items().stream()
                                        .map(item -> ReadResult.of(item.key(), item))
                                        .toList()))));
            default ->
                engine.scanRange(
                        session,
                        range,
                        FIELD_NAMES.size() + 1,
                        Request.ScanMode.FIRST_FIELD,
                        continueAfter(page -> firstFieldCheck.accept(page.items())));
        }
    }

    private void checkOwnFields(List<Key> keys, Map<Key, String> actual) {
        applyOwnExpiry(actual.isEmpty() && keys.stream().anyMatch(ownFields::containsKey));
        var expected = new TreeMap<>(ownFields);
        expected.keySet().retainAll(keys);
        assertThat(actual).as("hash %s with expiry=%d", ownHash, ownExpiry).isEqualTo(expected);
        checkCount++;
    }

    private void checkOwnFirstField(List<ReadResult> items) {
        applyOwnExpiry(items.isEmpty());
        assertThat(items.stream().map(ReadResult::key).toList())
                .as("hash %s", ownHash)
                .isEqualTo(List.copyOf(ownFields.keySet()));
        assertThat(items).as("hash %s with expiry=%d", ownHash, ownExpiry).allMatch(item -> item.expiry() == ownExpiry);
        checkCount++;
    }

    private void applyOwnExpiry(boolean looksExpired) {
        if (looksExpired && ownExpiry != Versioned.NO_EXPIRY && cluster.hasReachedTime(ownExpiry)) {
            ownFields.clear();
            ownExpiry = Versioned.NO_EXPIRY;
        }
    }

    private void checkSharedFields(List<Key> keys, Map<Key, String> actual) {
        for (Key key : keys) {
            String value = actual.get(key);
            String previous = value == null ? seenValuesByKey.remove(key) : seenValuesByKey.put(key, value);
            assertThat(value == null || !deletedValues.contains(value))
                    .as("value %s of %s has returned for %s", value, key, name)
                    .isTrue();
            if (previous != null && !previous.equals(value)) {
                deletedValues.add(previous);
            }
        }
        checkCount++;
    }

    private void checkSharedFirstField(List<ReadResult> items) {
        assertThat(items)
                .filteredOn(item -> decodeText(item.key().getSortKey()).equals("expiring"))
                .allMatch(item -> item.expiry() != Versioned.NO_EXPIRY);
        checkCount++;
    }

    private <T> Callback<T> continueAfter(Consumer<T> check) {
        return Callback.of(
                result -> {
                    check.accept(result);
                    scheduleOperation();
                },
                _ -> scheduleOperation());
    }

    private long drawExpiry() {
        return cluster.getClusterTimeMicros()
                + (random.nextBoolean() ? DISTANT_MICROS : random.nextLong(SECOND, 2 * SECOND));
    }

    private Key drawField(Key hash) {
        return hash.withSortKey(encodeText(random.drawElement(FIELD_NAMES)));
    }

    private String createValue() {
        return name + "-" + valueCount++;
    }

    private static Step createExpire(Key hash, long expiry) {
        return new Step.ExpirePartition(hash, new Expiration(expiry, false), true);
    }

    private static List<Mutation> createDeletion(Key hash) {
        return new ArrayList<>(
                List.of(new Mutation(hash, null), new Mutation(PartitionHeader.createTombstoneKey(hash), null)));
    }

    private static Map<Key, String> toTexts(List<ReadResult> results) {
        var texts = new TreeMap<Key, String>();
        results.stream()
                .filter(ReadResult::isFound)
                .forEach(result -> texts.put(result.key(), decodeText(Objects.requireNonNull(result.value()))));
        return texts;
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static String decodeText(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    private interface FieldCheck {
        void checkFields(List<Key> keys, Map<Key, String> actual);
    }
}
