package io.causalkv.bench.load;

import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.measure.Series;
import io.causalkv.client.engine.SessionState;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Polls a key with a new session, at the site of another replica, until it returns a given write or a newer one. The
 * result is too high by at most one polling interval. A probe whose site goes down is discarded.
 */
final class VisibilityProbe implements Completion {
    private static final long MIN_INTERVAL_MICROS = 3_000;
    /** The polling interval is the elapsed time divided by this. */
    private static final int BACKOFF_DIVISOR = 16;

    private static final long TIMEOUT_MICROS = 30_000_000;

    private final SiteDriver reader;
    private final Worker worker;
    private final Key key;
    private final int keyId;
    private final Version version;
    private final long acknowledgedMicros;
    private final long transitMicros;

    /** {@code transitMicros} is how long after the acknowledgment the news of the commit can reach the reader. */
    VisibilityProbe(
            SiteDriver reader, Key key, int keyId, Version version, long acknowledgedMicros, long transitMicros) {
        this.reader = reader;
        this.key = key;
        this.keyId = keyId;
        this.version = version;
        this.acknowledgedMicros = acknowledgedMicros;
        this.transitMicros = transitMicros;
        worker = reader.getWorker();
    }

    /** Thread-safe. */
    void startProbe() {
        worker.shared.transferCount.incrementAndGet();
        worker.executeTask(() -> pollKey(new UserSession(worker.shared.allocateSessionId(), new SessionState())));
    }

    @Override
    public void handleCompletion(UserSession session, @Nullable Version readVersion) {
        long nowMicros = worker.getMicros();
        long elapsedMicros = nowMicros - acknowledgedMicros;
        boolean visible = readVersion != null && !version.isNewerThan(readVersion);
        if (!worker.shared
                .plan
                .schedule()
                .getPeriodAt(nowMicros)
                .isSiteDown(reader.getSite().id())) {
            if (!visible && elapsedMicros < TIMEOUT_MICROS) {
                worker.scheduleTask(
                        () -> pollKey(session), Math.max(MIN_INTERVAL_MICROS, elapsedMicros / BACKOFF_DIVISOR));
                return;
            }
            Sample sample = worker.getSample(nowMicros);
            sample.recordValue(Series.VISIBILITY, elapsedMicros);
            sample.recordValue(Series.VISIBILITY_EXCESS, elapsedMicros - transitMicros);
            sample.addCount(Counter.EXPIRED_PROBES, visible ? 0 : 1);
        }
        worker.shared.transferCount.decrementAndGet();
    }

    private void pollKey(UserSession session) {
        reader.getClient().probeValue(session, key, keyId, worker.getMicros(), this);
    }
}
