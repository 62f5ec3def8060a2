package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Uses the public Java API. */
final class JavaDriver implements Driver {
    private final Dataset dataset;
    private final Session session;

    JavaDriver(Dataset dataset, CausalKvClient client) {
        this.dataset = dataset;
        session = client.openSession();
    }

    @Override
    public Operation.Protocol getProtocol() {
        return Operation.Protocol.JAVA;
    }

    @Override
    public boolean supportsRequest(Operation.Kind kind, List<Item> requests) {
        return true;
    }

    @Override
    public Response readItems(List<Item> requests) {
        return runRequest(requests, () -> {
            List<Key> keys =
                    requests.stream().map(item -> dataset.getKey(item.key())).toList();
            List<ReadResult> results =
                    keys.size() == 1 ? List.of(session.getValue(keys.getFirst())) : session.getValues(keys);
            return new Response(
                    IntStream.range(0, keys.size())
                            .mapToObj(index -> createResult(requests.get(index), results.get(index)))
                            .toList(),
                    null);
        });
    }

    @Override
    public Response scanPartition(List<Item> requests) {
        return runRequest(requests, () -> {
            ScanPage page = session.scanRange(
                    new KeyRange(dataset.getKey(requests.getFirst().key()), null), 100);
            var remaining = new ArrayDeque<>(page.items());
            List<Item> items = new ArrayList<>();
            for (Item request : requests) {
                Key key = dataset.getKey(request.key());
                if (!remaining.isEmpty() && remaining.getFirst().key().equals(key)) {
                    items.add(createResult(request, remaining.removeFirst()));
                } else if (page.remainingRange() == null
                        || !page.remainingRange().containsKey(key)) {
                    items.add(dataset.createResult(request.key(), null, null));
                }
            }
            if (!remaining.isEmpty()) {
                items.add(new Item(requests.getFirst().key(), Item.MALFORMED, null, Item.Outcome.OK));
            }
            return new Response(items, null);
        });
    }

    @Override
    public Response writeItems(List<Item> requests) {
        List<Mutation> mutations = requests.stream()
                .map(item -> new Mutation(
                        dataset.getKey(item.key()),
                        item.valueId() == Item.ABSENT ? null : dataset.createValue(item.key(), item.valueId())))
                .toList();
        return runRequest(requests, () -> {
            if (mutations.size() > 1) {
                return createBatchResponse(requests, session.writeBatch(mutations));
            }
            Mutation only = mutations.getFirst();
            Version version =
                    only.value() == null ? session.deleteValue(only.key()) : session.putValue(only.key(), only.value());
            return new Response(List.of(requests.getFirst().withOutcome(Item.Outcome.OK, version)), null);
        });
    }

    @Override
    public Response importToken(String token) {
        return runRequest(List.of(), () -> {
            session.importToken(token);
            return Response.EMPTY;
        });
    }

    @Override
    public String exportToken() {
        return session.exportToken();
    }

    @Override
    public void close() {}

    private Item createResult(Item request, ReadResult result) {
        return dataset.createResult(request.key(), result.value(), result.version());
    }

    private static Response createBatchResponse(List<Item> requests, List<WriteOutcome> outcomes) {
        List<Item> items = new ArrayList<>();
        String error = null;
        for (int index = 0; index < requests.size(); index++) {
            Failure failure = outcomes.get(index).failure();
            if (failure == null) {
                items.add(requests.get(index)
                        .withOutcome(Item.Outcome.OK, outcomes.get(index).version()));
            } else {
                error = failure.code() + ": " + failure.message();
                items.add(requests.get(index)
                        .withOutcome(getOutcome(failure.isIndeterminate()), failure.indeterminateVersion()));
            }
        }
        return new Response(items, error);
    }

    private static Response runRequest(List<Item> requests, Supplier<Response> request) {
        try {
            return request.get();
        } catch (CausalKvException e) {
            return Response.createFailure(requests, getOutcome(e.isIndeterminate()), e.getMessage());
        }
    }

    private static Item.Outcome getOutcome(boolean isIndeterminate) {
        return isIndeterminate ? Item.Outcome.INDETERMINATE : Item.Outcome.REJECTED;
    }
}
