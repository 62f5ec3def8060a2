package io.causalkv.audit.batch;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A session of the Java client, which moves between sites as a token. */
final class JavaItemClient implements ItemClient {
    private final Map<String, CausalKvClient> clientsBySite;
    private Session session;

    JavaItemClient(Map<String, CausalKvClient> clientsBySite, String site) {
        this.clientsBySite = clientsBySite;
        session = Objects.requireNonNull(clientsBySite.get(site)).openSession();
    }

    static Key createKey(int item) {
        int partition = item / Call.ITEMS_PER_PARTITION;
        return Key.of(ItemClient.getKeyspace(partition), null, "batch" + partition, ItemClient.getSortKey(item));
    }

    @Override
    public void moveToSite(String site) {
        session = Objects.requireNonNull(clientsBySite.get(site)).resumeSession(session.exportToken());
    }

    @Override
    public void writeItems(Map<Integer, Integer> values, Duration timeToLive) {
        Expiration expiration = timeToLive.isZero() ? Expiration.NEVER : Expiration.ofTimeToLive(timeToLive);
        List<Mutation> mutations = new ArrayList<>();
        values.forEach((item, value) -> mutations.add(
                value == Call.ABSENT
                        ? new Mutation(createKey(item), null)
                        : new Mutation(
                                createKey(item), value.toString().getBytes(StandardCharsets.UTF_8), expiration)));
        Mutation first = mutations.getFirst();
        if (mutations.size() > 1) {
            session.writeAtomically(mutations);
        } else if (first.value() == null) {
            session.deleteValue(first.key());
        } else {
            session.putValue(first.key(), first.value(), expiration);
        }
    }

    @Override
    public Map<Integer, Integer> readItems(List<Integer> items) {
        List<Key> keys = items.stream().map(JavaItemClient::createKey).toList();
        List<ReadResult> results =
                keys.size() == 1 ? List.of(session.getValue(keys.getFirst())) : session.getValues(keys);
        Map<Integer, Integer> values = new TreeMap<>();
        for (int index = 0; index < items.size(); index++) {
            values.put(
                    items.get(index), ItemClient.parseValue(results.get(index).getText()));
        }
        return values;
    }

    @Override
    public Map<Integer, Integer> scanFields(int partition) {
        int firstItem = partition * Call.ITEMS_PER_PARTITION;
        Map<Integer, Integer> values = new TreeMap<>();
        for (ReadResult result : session.getPartition(createKey(firstItem))) {
            for (int item = firstItem + 1; item < firstItem + Call.ITEMS_PER_PARTITION; item++) {
                if (result.key().equals(createKey(item))) {
                    values.put(item, ItemClient.parseValue(result.getText()));
                }
            }
        }
        return values;
    }
}
