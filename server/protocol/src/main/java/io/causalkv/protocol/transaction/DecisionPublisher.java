package io.causalkv.protocol.transaction;

import io.causalkv.core.context.Dot;
import io.causalkv.protocol.consensus.Leadership;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.request.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** C6: appends chosen decisions to this node's stream, until they commit or the leadership ends. */
final class DecisionPublisher {
    /** A leader that can append nothing for this many failure timeouts resigns, so that another publishes its decisions. */
    private static final int RESIGNATION_TIMEOUT_COUNT = 2;

    private record Publication(
            Leadership leadership, Decision decision, Consumer<Dot> onCommitted, long deadlineMicros) {}

    private final TransactionEnvironment environment;
    private final LocalNode node;
    private List<Publication> retries = new ArrayList<>();

    DecisionPublisher(TransactionEnvironment environment) {
        this.environment = environment;
        node = environment.node();
    }

    /** {@code onCommitted} runs at most once, possibly after the leadership has ended. */
    void publishDecision(Leadership leadership, Decision decision, Consumer<Dot> onCommitted) {
        appendDecision(new Publication(leadership, decision, onCommitted, computeDeadline()));
    }

    /** Runs {@code action} once the replica reads the entry of {@code dot}, which has committed, unless the leadership ends first. */
    void runAfterLoggedCommit(Leadership leadership, Dot dot, Runnable action) {
        if (Objects.requireNonNull(leadership.getReplica().findStream(node.id()))
                        .getDecidedThrough()
                >= dot.position()) {
            action.run();
        } else if (leadership.isActive() && !leadership.getReplica().isSuspended()) {
            node.commits().runAfterCommit(() -> runAfterLoggedCommit(leadership, dot, action));
        } else {
            leadership.resign();
        }
    }

    void retryPublications() {
        if (!retries.isEmpty()) {
            List<Publication> due = retries;
            retries = new ArrayList<>();
            due.forEach(this::appendDecision);
        }
    }

    private void appendDecision(Publication publication) {
        Leadership leadership = publication.leadership;
        Decision decision = publication.decision;
        if (!leadership.isActive()) {
            return;
        }
        Refusal refusal = environment
                .writes()
                .appendDecision(
                        leadership.getReplica(), decision.items(), decision.dependencies(), (dot, committed) -> {
                            if (committed) {
                                environment.incrementCounter(TransactionCounter.DECISIONS);
                                publication.onCommitted.accept(dot);
                            } else {
                                retries.add(new Publication(
                                        leadership, decision, publication.onCommitted, computeDeadline()));
                            }
                        });
        if (refusal != null && node.getMonotonicMicros() >= publication.deadlineMicros) {
            leadership.resign();
        } else if (refusal != null) {
            retries.add(publication);
        }
    }

    private long computeDeadline() {
        return node.getMonotonicMicros() + RESIGNATION_TIMEOUT_COUNT * node.getTimeoutMicros();
    }
}
