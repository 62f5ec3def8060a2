package io.causalkv.bench.load;

import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.NodeOutcomes.Kind;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.measure.Series;
import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.Failure;
import io.causalkv.core.map.Site;

/** Turns the outcomes of one site's operations into counts and histograms. Not thread-safe. */
final class OperationMeter {
    /** The token is encoded after one success in this many. */
    private static final int TOKEN_SAMPLING_INTERVAL = 16;

    private final Worker worker;
    private final Site ownSite;
    private final ClientEngine engine;
    private final FaultSchedule schedule;
    private int successCount;

    OperationMeter(Worker worker, Site ownSite, ClientEngine engine) {
        this.engine = engine;
        this.worker = worker;
        this.ownSite = ownSite;
        schedule = worker.shared.plan.schedule();
    }

    /** Records a success, and returns the sample that it was added to. */
    Sample recordSuccess(
            UserSession session, Site servingSite, Series series, int budgetMicros, long startMicros, long endMicros) {
        Sample sample = worker.getSample(endMicros);
        sample.incrementCount(Counter.OK);
        sample.recordValue(series, endMicros - startMicros);
        sample.getNodeOutcomes(engine.getOutcomeNodeId())
                .incrementCount(endMicros - startMicros > budgetMicros ? getSlowKind(series) : Kind.WITHIN_BUDGET);
        if (++successCount % TOKEN_SAMPLING_INTERVAL == 0) {
            sample.recordValue(Series.TOKEN_BYTES, worker.shared.tokenCodec.encodeBytes(session.state).length);
        }
        if (servingSite.id() == ownSite.id()) {
            session.rebound = false;
        } else if (!session.rebound && schedule.getPeriodAt(endMicros).isSiteDown(ownSite.id())) {
            session.rebound = true;
            long firstMicros =
                    session.firstFailureMicros == UserSession.NO_TIME ? startMicros : session.firstFailureMicros;
            sample.recordValue(Series.REBIND, endMicros - firstMicros);
        }
        session.firstFailureMicros = UserSession.NO_TIME;
        return sample;
    }

    /**
     * Records a failure.
     *
     * @param hadReplicas false if too few replicas were live for the operation, which then starts no rebind time
     */
    void recordFailure(
            UserSession session, Kind kind, Failure failure, boolean hadReplicas, long startMicros, long endMicros) {
        Sample sample = worker.getSample(endMicros);
        sample.incrementCount(failure.isIndeterminate() ? Counter.INDETERMINATE : Counter.REFUSED);
        sample.getNodeOutcomes(engine.getOutcomeNodeId()).recordFailure(kind, failure);
        if (!hadReplicas
                && schedule.getPeriodAt(startMicros) == schedule.getPeriodAt(endMicros)
                && !schedule.isJudged(startMicros, endMicros)) {
            sample.incrementCount(Counter.UNJUDGED_REQUIRED_FAILURES);
        }
        if (hadReplicas
                && session.firstFailureMicros == UserSession.NO_TIME
                && schedule.getPeriodAt(endMicros).isSiteDown(ownSite.id())) {
            session.firstFailureMicros = startMicros;
        }
    }

    private static Kind getSlowKind(Series series) {
        return switch (series) {
            case LOCAL_READ -> Kind.SLOW_LOCAL_READ;
            case REMOTE_READ -> Kind.SLOW_REMOTE_READ;
            default -> Kind.SLOW_WRITE;
        };
    }
}
