package io.causalkv.audit.transaction;

import io.causalkv.audit.transaction.Attempt.Outcome;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session of the Java client, which moves between sites as a token. */
final class JavaPartitionClient implements PartitionClient {
    static final String RECEIPT_PREFIX = "receipt-";

    private static final Expiration RECEIPT_EXPIRATION = Expiration.ofTimeToLive(Duration.ofMinutes(5));

    private final Map<String, CausalKvClient> clientsBySite;
    private Session session;
    private List<Condition> nextConditions = List.of();

    JavaPartitionClient(Map<String, CausalKvClient> clientsBySite, String site) {
        this.clientsBySite = clientsBySite;
        session = Objects.requireNonNull(clientsBySite.get(site)).openSession();
    }

    @Override
    public void moveToSite(String site) {
        session = convertFailure(
                () -> Objects.requireNonNull(clientsBySite.get(site)).resumeSession(session.exportToken()));
    }

    @Override
    public List<Long> runTransaction(int partition, List<Action> actions) {
        return runSteps(partition, actions, null);
    }

    List<Long> runWithReceipt(int partition, List<Action> actions, long id) {
        return runSteps(partition, actions, new Receipt(createKey(partition, RECEIPT_PREFIX + id), RECEIPT_EXPIRATION));
    }

    @Override
    public long watchField(int partition, String field) {
        Key key = createKey(partition, field);
        long value = readFields(partition, List.of(field)).getFirst();
        nextConditions =
                List.of(value == 0 ? new Condition.Absent(key) : new Condition.ValueEquals(key, encodeValue(value)));
        return value;
    }

    @Override
    public List<Long> readFields(int partition, List<String> fields) {
        List<Key> keys =
                fields.stream().map(field -> createKey(partition, field)).toList();
        return convertFailure(() -> session.getValues(keys)).stream()
                .map(result -> decodeValue(result.value()))
                .toList();
    }

    @Override
    public Map<String, Long> scanFields(int partition) {
        Map<String, Long> items = new HashMap<>();
        for (ReadResult result : convertFailure(() -> session.getPartition(createKey(partition, "")))) {
            String field = new String(result.key().getSortKey(), StandardCharsets.UTF_8);
            if (!field.startsWith(RECEIPT_PREFIX)) {
                items.put(field, decodeValue(result.value()));
            }
        }
        return items;
    }

    @Override
    public void putField(int partition, String field, long value) {
        var _ = convertFailure(() -> session.putValue(createKey(partition, field), encodeValue(value)));
    }

    @Override
    public boolean putIfAbsent(int partition, String field, long value) {
        return convertFailure(() -> session.putIfAbsent(createKey(partition, field), encodeValue(value)));
    }

    @Override
    public void close() {}

    private List<Long> runSteps(int partition, List<Action> actions, @Nullable Receipt receipt) {
        var transaction = new Transaction(
                nextConditions,
                actions.stream().map(action -> createStep(partition, action)).toList(),
                receipt);
        nextConditions = List.of();
        TransactionOutcome outcome = convertFailure(() -> session.runTransaction(transaction));
        if (!outcome.isApplied()) {
            throw new RequestFailure(Outcome.CONDITION_FALSE, null);
        }
        List<Long> values = new ArrayList<>();
        for (int index = 0; index < actions.size(); index++) {
            StepResult result = outcome.results().get(index);
            WriteItem item = result.findItem();
            boolean isRead = actions.get(index).type() == Action.Type.GET;
            values.add(isRead ? decodeValue(item == null ? null : item.value()) : result.number());
        }
        return values;
    }

    private static Step createStep(int partition, Action action) {
        Key key = createKey(partition, action.field());
        return switch (action.type()) {
            case GET -> new Step.Read(key);
            case ADD -> new Step.Add(key, action.operand());
            case PUT -> new Step.Put(key, encodeValue(action.operand()));
            case DELETE -> new Step.Delete(key);
        };
    }

    static Key createKey(int partition, String field) {
        return Key.of(PartitionClient.getKeyspace(partition), null, PartitionClient.getPartitionKey(partition), field);
    }

    private static byte[] encodeValue(long value) {
        return Long.toString(value).getBytes(StandardCharsets.UTF_8);
    }

    private static long decodeValue(byte @Nullable [] value) {
        return value == null ? 0 : Long.parseLong(new String(value, StandardCharsets.UTF_8));
    }

    private static <T> T convertFailure(Supplier<T> request) {
        try {
            return request.get();
        } catch (CausalKvException e) {
            throw new RequestFailure(
                    e.isIndeterminate() ? Outcome.INDETERMINATE : Outcome.REJECTED,
                    e.getMessage() + (e.isRetryable() ? "" : " (permanent)"));
        }
    }
}
