package io.causalkv.ycsb;

import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * A YCSB thread's session. A table is a keyspace, a record is a partition, and each field is an item, so concurrent
 * updates of different fields both survive.
 *
 * <p>YCSB tells its threads about each other's inserts through memory, where the store cannot see the dependency. The
 * binding passes the inserter's token along with the key, as an application would.
 */
public final class CausalKvBinding extends DB {
    private @Nullable SharedClient shared;
    private @Nullable Session session;

    @Override
    public void init() throws DBException {
        try {
            shared = SharedClient.acquireClient(getProperties());
            session = shared.openSession();
        } catch (CausalKvException | IllegalArgumentException e) {
            throw new DBException("cannot connect to causalkv: " + e.getMessage(), e);
        }
    }

    @Override
    public void cleanup() {
        SharedClient.releaseClient();
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        return runOperation(() -> {
            List<ReadResult> items = readItems(Key.of(table, key));
            for (ReadResult item : items) {
                String field = new String(item.key().getSortKey(), StandardCharsets.UTF_8);
                if (fields == null || fields.contains(field)) {
                    result.put(field, new ByteArrayByteIterator(Objects.requireNonNull(item.value())));
                }
            }
            return items.isEmpty() ? Status.NOT_FOUND : Status.OK;
        });
    }

    /** Partitions are hashed, so records have no order. */
    @Override
    @SuppressWarnings("NonApiType") // YCSB defines the signature.
    public Status scan(
            String table,
            String startKey,
            int recordCount,
            @Nullable Set<String> fields,
            Vector<HashMap<String, ByteIterator>> result) {
        return Status.NOT_IMPLEMENTED;
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        return runOperation(() -> writeItems(values.entrySet().stream()
                .map(field -> new Mutation(
                        Key.of(table, null, key, field.getKey()),
                        field.getValue().toArray()))
                .toList()));
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        Status status = update(table, key, values);
        if (!status.isOk()) {
            return status;
        }
        return runOperation(() -> {
            getShared().publishInsert(Key.of(table, key), getSession().exportToken());
            return Status.OK;
        });
    }

    @Override
    public Status delete(String table, String key) {
        return runOperation(() -> writeItems(readItems(Key.of(table, key)).stream()
                .map(item -> new Mutation(item.key(), null))
                .toList()));
    }

    private List<ReadResult> readItems(Key record) {
        String token = getShared().findInsertToken(record);
        if (token != null) {
            getSession().importToken(token);
        }
        return getSession().getPartition(record);
    }

    private Status writeItems(List<Mutation> mutations) {
        for (WriteOutcome outcome : getSession().writeBatch(mutations)) {
            if (outcome.failure() != null) {
                throw new CausalKvException(outcome.failure());
            }
        }
        return Status.OK;
    }

    /** YCSB counts failures by the name of their status, which is the error code. */
    private static Status runOperation(Supplier<Status> operation) {
        try {
            return operation.get();
        } catch (CausalKvException e) {
            return new Status(e.getCode().name(), e.getMessage());
        } catch (InvalidInputException e) {
            return new Status(e.getCode().name(), e.getMessage());
        }
    }

    private SharedClient getShared() {
        return Objects.requireNonNull(shared, "init was not called");
    }

    private Session getSession() {
        return Objects.requireNonNull(session, "init was not called");
    }
}
