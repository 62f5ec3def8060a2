package io.causalkv.backup;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Puts many items, in parallel batches. Puts of one key take effect in the order of the calls. */
final class BulkWriter {
    private static final int SESSION_COUNT = 4;
    private static final int MAX_BATCH_ITEMS = 10_000;
    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int MAX_ATTEMPTS = 4;

    private final CausalKvClient client;
    private final List<Lane> lanes;
    private final LongConsumer savedCountListener;
    private long savedCount;

    BulkWriter(CausalKvClient client, LongConsumer savedCountListener) {
        this.client = client;
        this.savedCountListener = savedCountListener;
        lanes = Stream.generate(() -> new Lane(client.openSession()))
                .limit(SESSION_COUNT)
                .toList();
    }

    void putValue(Key key, byte[] value) throws IOException {
        lanes.get(Math.floorMod(key.hashCode(), SESSION_COUNT)).addMutation(new Mutation(key, value), value.length);
    }

    /** Returns when every put is saved, with the token of a session that has seen them all. */
    String finishWrites() throws IOException {
        for (Lane lane : lanes) {
            lane.sendBatch();
        }
        Session all = client.openSession();
        for (Lane lane : lanes) {
            lane.waitForBatch();
            all.mergeSession(lane.session);
        }
        return all.exportToken();
    }

    /** A session with one batch in flight, and the next one being filled. */
    private final class Lane {
        private final Session session;
        private final Map<Key, Mutation> nextBatch = new LinkedHashMap<>();
        private int nextPutCount;
        private long nextByteCount;
        private List<Mutation> sentBatch = List.of();
        private int sentPutCount;
        private CompletableFuture<List<WriteOutcome>> outcomes = CompletableFuture.completedFuture(List.of());

        Lane(Session session) {
            this.session = session;
        }

        void addMutation(Mutation mutation, int byteCount) throws IOException {
            nextBatch.put(mutation.key(), mutation);
            nextByteCount += byteCount;
            if (++nextPutCount == MAX_BATCH_ITEMS || nextByteCount >= MAX_BATCH_BYTES) {
                sendBatch();
            }
        }

        void sendBatch() throws IOException {
            waitForBatch();
            sentBatch = List.copyOf(nextBatch.values());
            sentPutCount = nextPutCount;
            outcomes = session.writeBatchAsync(sentBatch);
            nextBatch.clear();
            nextPutCount = 0;
            nextByteCount = 0;
        }

        void waitForBatch() throws IOException {
            for (int attempt = 1; !sentBatch.isEmpty(); attempt++) {
                sentBatch = selectRetries(outcomes.join(), attempt < MAX_ATTEMPTS);
                outcomes = session.writeBatchAsync(sentBatch);
            }
            savedCount += sentPutCount;
            sentPutCount = 0;
            savedCountListener.accept(savedCount);
        }

        private List<Mutation> selectRetries(List<WriteOutcome> results, boolean mayRetry) throws IOException {
            List<Mutation> retries = new ArrayList<>();
            for (int index = 0; index < results.size(); index++) {
                Failure failure = results.get(index).failure();
                if (failure == null) {
                    continue;
                }
                if (!mayRetry || !failure.code().isRetryable()) {
                    throw new IOException("the put of %s failed with %s: %s. Other items may already be saved"
                            .formatted(sentBatch.get(index).key(), failure.code(), failure.message()));
                }
                retries.add(sentBatch.get(index));
            }
            return retries;
        }
    }
}
