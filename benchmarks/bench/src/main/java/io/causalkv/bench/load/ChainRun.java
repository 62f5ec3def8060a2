package io.causalkv.bench.load;

import io.causalkv.bench.data.KeyChooser;
import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.workload.Chain;
import io.causalkv.bench.workload.Workload;
import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a {@link Chain}. The reader polls the second key and reads the first as soon as it sees the second
 * write, which is when a store that breaks causality is most likely to show it. The checker judges the answers.
 */
final class ChainRun {
    private static final int MAX_POLLS = 8;
    private static final long POLL_INTERVAL_MICROS = 40_000;

    private final SiteDriver writer;
    private final SiteDriver reader;
    private final KeyspaceData firstData;
    private final KeyspaceData secondData;
    private final int firstKeyId;
    private final int secondKeyId;
    private int pollCount;

    ChainRun(Chain chain, SiteDriver writer, SiteDriver reader) {
        this.writer = writer;
        this.reader = reader;
        Workload workload = writer.getWorker().shared.plan.workload();
        KeyChooser first = writer.getWorker().chooser.getKeyspace(workload.findKeyspaceIndex(chain.first()));
        KeyChooser second = writer.getWorker().chooser.getKeyspace(workload.findKeyspaceIndex(chain.second()));
        firstData = first.getData();
        secondData = second.getData();
        firstKeyId = first.chooseKey(writer.getHomeIndex(), true);
        secondKeyId = second.chooseKey(writer.getHomeIndex(), true);
    }

    /** Starts on the writer's thread. {@code completion} receives the session after its writes. */
    void startChain(UserSession session, long startMicros, Completion completion) {
        Worker worker = writer.getWorker();
        worker.getSample(worker.getMicros()).incrementCount(Counter.CHAINS_STARTED);
        writer.getClient().putValue(session, firstData, firstKeyId, startMicros, (_, firstVersion) -> {
            if (firstVersion == null) {
                completion.handleCompletion(session, null);
                return;
            }
            writer.getClient().putValue(session, secondData, secondKeyId, worker.getMicros(), (_, version) -> {
                if (version != null) {
                    worker.shared.transferCount.incrementAndGet();
                    reader.getWorker().executeTask(() -> startReader(version));
                }
                completion.handleCompletion(session, version);
            });
        });
    }

    private void startReader(Version written) {
        if (!reader.requestSession(session -> pollSecondKey(session, written))) {
            reader.getWorker().shared.transferCount.decrementAndGet();
        }
    }

    private void pollSecondKey(UserSession session, Version written) {
        reader.getClient()
                .getValue(
                        session,
                        secondData,
                        secondKeyId,
                        reader.getWorker().getMicros(),
                        (_, version) -> handleSecondKey(session, written, version));
    }

    private void handleSecondKey(UserSession session, Version written, @Nullable Version read) {
        Worker worker = reader.getWorker();
        if ((read == null || written.isNewerThan(read)) && ++pollCount < MAX_POLLS) {
            worker.scheduleTask(() -> pollSecondKey(session, written), POLL_INTERVAL_MICROS);
            return;
        }
        long nowMicros = worker.getMicros();
        if (written.equals(read)) {
            worker.getSample(nowMicros).incrementCount(Counter.CHAINS_OBSERVED);
        }
        reader.getClient().getValue(session, firstData, firstKeyId, nowMicros, (_, version) -> {
            reader.handleCompletion(session, version);
            worker.shared.transferCount.decrementAndGet();
        });
    }
}
