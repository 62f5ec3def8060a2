package io.causalkv.backup;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Sessions that read a random key and then put or delete another, so that causal chains cross all shards. */
final class ChainLoad {
    static final int KEY_COUNT = 400;

    private static final int SESSIONS_PER_CLIENT = 12;

    private final History history;
    private final long startNanos = System.nanoTime();
    private final Map<String, Version> versionsByValue = new ConcurrentHashMap<>();
    private final AtomicInteger writeCount = new AtomicInteger();
    private final AtomicInteger sessionCount = new AtomicInteger();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> sessions = new ArrayList<>();
    private volatile boolean stopped;

    ChainLoad(History history, List<CausalKvClient> clients) {
        this.history = history;
        for (CausalKvClient client : clients) {
            for (int index = 0; index < SESSIONS_PER_CLIENT; index++) {
                Recorder recorder = history.createRecorder();
                sessions.add(executor.submit(() -> runSession(client.openSession(), recorder)));
            }
        }
    }

    static Key getKey(int index) {
        return Key.of("chain", "key" + index);
    }

    int getWriteCount() {
        return writeCount.get();
    }

    void stopSessions() throws ExecutionException, InterruptedException {
        stopped = true;
        executor.close();
        for (Future<?> session : sessions) {
            session.get();
        }
    }

    /** Records the values of all keys, which may come from another cluster, as one snapshot of a new session. */
    void recordSnapshot(List<ReadResult> results) {
        Recorder recorder = history.createRecorder()
                .beginOperation(sessionCount.getAndIncrement(), 0, getTimeMicros(), getTimeMicros());
        for (int index = 0; index < KEY_COUNT; index++) {
            String value = results.get(index).getText();
            if (value == null) {
                recorder.recordAbsentRead(index);
            } else {
                Version version = Objects.requireNonNull(versionsByValue.get(value), value);
                recorder.recordValueRead(index, version.timestamp(), version.id(), value.hashCode());
            }
        }
    }

    private void runSession(Session session, Recorder recorder) {
        int sessionId = sessionCount.getAndIncrement();
        var random = new Random(sessionId);
        while (!stopped) {
            readKey(session, sessionId, recorder, random.nextInt(KEY_COUNT));
            int index = random.nextInt(KEY_COUNT);
            long startMicros = getTimeMicros();
            String value = "value" + writeCount.incrementAndGet();
            boolean isDelete = index % 10 == 0 && random.nextBoolean();
            Version version = isDelete ? session.deleteValue(getKey(index)) : session.putText(getKey(index), value);
            recorder.beginOperation(sessionId, 0, startMicros, getTimeMicros());
            if (isDelete) {
                recorder.recordDelete(index, version.timestamp(), version.id(), Outcome.OK);
            } else {
                versionsByValue.put(value, version);
                recorder.recordPut(index, version.timestamp(), version.id(), value.hashCode(), Outcome.OK);
            }
        }
    }

    private void readKey(Session session, int sessionId, Recorder recorder, int index) {
        long startMicros = getTimeMicros();
        ReadResult result = session.getValue(getKey(index));
        recorder.beginOperation(sessionId, 0, startMicros, getTimeMicros());
        Version version = result.version();
        if (version == null) {
            recorder.recordAbsentRead(index);
        } else if (result.isFound()) {
            recorder.recordValueRead(
                    index, version.timestamp(), version.id(), result.getText().hashCode());
        } else {
            recorder.recordTombstoneRead(index, version.timestamp(), version.id());
        }
    }

    private long getTimeMicros() {
        return (System.nanoTime() - startNanos) / 1000;
    }
}
