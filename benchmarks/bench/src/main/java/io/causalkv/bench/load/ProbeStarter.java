package io.causalkv.bench.load;

import io.causalkv.bench.plan.FaultPeriod;
import io.causalkv.bench.plan.LatencyBudget;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.workload.Workload;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.Site;
import java.util.List;

/** Starts a {@link VisibilityProbe} for a sample of one site's acknowledged writes. Not thread-safe. */
final class ProbeStarter {
    /** Probes per second in the whole cluster. Each takes about ten reads. */
    private static final double MAX_PROBE_RATE = 100;
    /** Keeps the probes' reads to about 1% of a slow workload. */
    private static final double PROBES_PER_OPERATION = 0.001;

    private final Worker worker;
    private final long intervalMicros;
    private long nextProbeMicros;

    /** Creates a starter for a site that has {@code loadShare} of the cluster's sessions. */
    ProbeStarter(Worker worker, double loadShare) {
        this.worker = worker;
        Workload workload = worker.shared.plan.workload();
        double rate = workload.isClosedLoop()
                ? MAX_PROBE_RATE
                : Math.min(MAX_PROBE_RATE, workload.rate() * PROBES_PER_OPERATION);
        intervalMicros = (long) Math.min(Integer.MAX_VALUE, RunClock.MICROS_PER_SECOND / (rate * loadShare));
        nextProbeMicros = worker.shared.plan.getWarmUpStartMicros() + worker.random.nextLong(intervalMicros);
    }

    /** Probes the write if a probe is due and this generator has sessions at the site of another live replica. */
    void offerWrite(Key key, int keyId, Version version, Site writerSite, int originSiteId, long nowMicros) {
        if (nowMicros < nextProbeMicros || originSiteId == LatencyBudget.NO_SITE) {
            return;
        }
        FaultPeriod period = worker.shared.plan.schedule().getPeriodAt(nowMicros);
        List<SiteDriver> drivers = worker.shared.drivers;
        int firstIndex = worker.random.nextInt(drivers.size());
        for (int offset = 0; offset < drivers.size(); offset++) {
            SiteDriver reader = drivers.get((firstIndex + offset) % drivers.size());
            Site readerSite = reader.getSite();
            if (readerSite.id() != writerSite.id()
                    && readerSite.id() != originSiteId
                    && !period.isSiteDown(readerSite.id())
                    && worker.budgets.getBudget(readerSite, key, nowMicros).local()) {
                // The commit precedes the acknowledgment by the one-way delay from the origin to the writer.
                List<Integer> roundTrips = worker.budgets.getSite(originSiteId).roundTripMicros();
                int transitMicros = (roundTrips.get(readerSite.id()) - roundTrips.get(writerSite.id())) / 2;
                new VisibilityProbe(reader, key, keyId, version, nowMicros, Math.max(0, transitMicros)).startProbe();
                nextProbeMicros = nowMicros + intervalMicros;
                return;
            }
        }
    }
}
