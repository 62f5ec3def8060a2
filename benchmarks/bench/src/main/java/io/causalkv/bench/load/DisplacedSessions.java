package io.causalkv.bench.load;

import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.plan.SessionRange;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.util.List;

/**
 * One site's part of a workload's {@code displaced_sessions}, generated one at a time. Not thread-safe.
 *
 * <p>Session {@code n} of the whole run was last active {@code n} microseconds before the first fault, so no two tokens
 * are equal. Each also has the explicit dots that one of the site's real sessions had when the site went down.
 */
final class DisplacedSessions {
    private final SharedState shared;
    private final long endNumber;
    private final Context newestContext;
    private long nextNumber;
    private List<Context> templates = List.of();

    /** {@code startContext} is the frontier from at least one second before the warm-up. */
    DisplacedSessions(SharedState shared, SessionRange range, Context startContext) {
        this.shared = shared;
        RunPlan plan = shared.plan;
        long totalUsers = countDisplacedUsers(plan, Integer.MAX_VALUE);
        long sessionCount = totalUsers == 0 ? 0 : plan.workload().displacedSessionCount();
        nextNumber = sessionCount * countDisplacedUsers(plan, range.firstSessionId()) / Math.max(1, totalUsers);
        endNumber = sessionCount
                * countDisplacedUsers(plan, range.firstSessionId() + range.sessionCount())
                / Math.max(1, totalUsers);
        long firstFaultMicros = plan.schedule().getEvents().stream()
                .mapToLong(FaultSchedule.Event::timeMicros)
                .min()
                .orElse(0);
        newestContext = Context.of(
                startContext.getEpoch(), startContext.getTimestamp() + firstFaultMicros - plan.getWarmUpStartMicros());
    }

    boolean hasNext() {
        return nextNumber < endNumber;
    }

    /** Returns the next session, imported from its token. The first call takes the dots from {@code realSessions}. */
    UserSession createSession(IdleSessions realSessions, UserSession fallback) {
        if (templates.isEmpty()) {
            templates = (realSessions.isEmpty() ? List.of(fallback) : realSessions.listSessions())
                    .stream().map(session -> session.state.getContext()).toList();
        }
        Context template = templates.get((int) (nextNumber % templates.size()));
        Context context = newestContext
                .truncateAt(newestContext.getTimestamp() - nextNumber++)
                .withProvenance(template.getProvenance())
                .addDots(template.getDots().toArray(new Dot[0]));
        TokenCodec codec = shared.tokenCodec;
        return new UserSession(
                shared.allocateSessionId(), codec.decodeBytes(codec.encodeBytes(new SessionState(context, 0)), 0));
    }

    /** Returns the number of users below {@code endSessionId} whose site is down at some time. */
    private static long countDisplacedUsers(RunPlan plan, int endSessionId) {
        return SessionRange.assignRanges(plan, GeneratorShare.WHOLE, 1).stream()
                .filter(range -> plan.schedule().getEvents().stream()
                        .anyMatch(event -> plan.schedule()
                                .getPeriodAt(event.timeMicros())
                                .isSiteDown(plan.homes().get(range.homeIndex()).id())))
                .mapToLong(range -> Math.clamp((long) endSessionId - range.firstSessionId(), 0, range.sessionCount()))
                .sum();
    }
}
