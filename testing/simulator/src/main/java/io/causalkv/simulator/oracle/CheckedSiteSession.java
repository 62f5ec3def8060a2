package io.causalkv.simulator.oracle;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Environment;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The session of one site together with its true causal past, which is that of all answered commands. A command takes
 * the steps of {@link SiteSession} at one node, and is checked against the past at the time when its client sent it.
 */
public final class CheckedSiteSession {
    /** What a command does. {@code body} starts it, and calls its second argument at the end. */
    public record Operation(Access access, BiConsumer<CheckedSession, Runnable> body) {}

    private static final Refusal NO_ANSWER = new Refusal(ErrorCode.UNREACHABLE, "the node has not answered", false);

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final WriteLedger ledger;
    private final OperationListener listener;
    private final FaultHistory faults;
    private final CausalPast siteContext;
    private final RebootedLeaseGrantors rebootedLeaseGrantors;
    private int commandCount;

    /** Availability is judged at healthy nodes, unless {@code listener} is {@link OperationListener#NONE}. */
    public CheckedSiteSession(
            SimulatedCluster cluster, WriteLedger ledger, OperationListener listener, FaultHistory faults, int siteId) {
        rebootedLeaseGrantors = new RebootedLeaseGrantors(cluster, faults, siteId);
        this.faults = faults;
        this.cluster = cluster;
        this.ledger = ledger;
        this.listener = listener;
        environment = cluster.getEnvironment();
        siteContext = ledger.createEmptyPast();
    }

    /**
     * Sends a command to {@code node}, which executes it with the engine of {@code client}.
     *
     * @param timeoutMicros how long the sender waits for the node, before and after the operation
     * @param operationSupplier is called once, when the node has a past for reads
     * @param onAnswer gets null if the operation's outcome was passed on, whether that is a success or not
     */
    public void runCommand(
            SimulatedNode node,
            SimulatedClient client,
            long timeoutMicros,
            Supplier<Operation> operationSupplier,
            SiteSession.Listener onAnswer) {
        new Command(node, client, timeoutMicros, operationSupplier, onAnswer).sendCommand();
    }

    private enum Phase {
        STARTING,
        EXECUTING,
        SHARING,
        ENDED
    }

    private final class Command implements OperationListener {
        private final SimulatedNode node;
        private final SimulatedClient client;
        private final long timeoutMicros;
        private final Supplier<Operation> operationSupplier;
        private final SiteSession.Listener onAnswer;
        private final CausalPast past = siteContext.copyPast();
        private final long startMicros = environment.getNowMicros();
        private final String name;
        private final @Nullable ProtocolNode process;
        private @Nullable Operation operation;
        private long minReportNumber;
        private Phase phase = Phase.STARTING;

        Command(
                SimulatedNode node,
                SimulatedClient client,
                long timeoutMicros,
                Supplier<Operation> operationSupplier,
                SiteSession.Listener onAnswer) {
            this.node = node;
            this.client = client;
            this.timeoutMicros = timeoutMicros;
            this.operationSupplier = operationSupplier;
            this.onAnswer = onAnswer;
            name = "site-command" + commandCount++ + "/" + node;
            process = node.isRunning() ? node.getProtocol() : null;
        }

        @Override
        public void handleReadFailed(
                long readStartMicros, List<Key> keys, CausalPast readPast, Context token, Failure failure) {
            if (faults.isHealthy(node) && !rebootedLeaseGrantors.explainsRefusal(keys, failure.code())) {
                listener.handleReadFailed(readStartMicros, keys, readPast, token, failure);
            }
        }

        @Override
        public void handleWriteFailed(long writeStartMicros, WriteRecord write, Failure failure) {
            if (faults.isHealthy(node)) {
                listener.handleWriteFailed(writeStartMicros, write, failure);
            }
        }

        @Override
        public void handleWriteAcknowledged(WriteRecord write) {
            listener.handleWriteAcknowledged(write);
        }

        void sendCommand() {
            awaitNode(Phase.STARTING, session -> {
                minReportNumber = session.getNextReportNumber();
                startOperation(session);
            });
        }

        private void startOperation(SiteSession session) {
            if (phase == Phase.ENDED) {
                return;
            }
            if (operation == null && session.findPast(Access.READ, minReportNumber) != null) {
                operation = operationSupplier.get();
            }
            Context context = session.findPast(getAccess(), minReportNumber);
            if (operation == null || context == null) {
                session.awaitPast(
                        getAccess(),
                        minReportNumber,
                        refusal -> environment.events().scheduleAfter(0, () -> {
                            if (refusal == null) {
                                runAtNode(this::startOperation);
                            } else {
                                endCommand(refusal);
                            }
                        }));
                return;
            }
            phase = Phase.EXECUTING;
            environment.counters().recordSample("site_session.dots", context.getDotCount());
            var state = SessionState.createStable(context, session.getVersionFloor());
            operation
                    .body()
                    .accept(
                            new CheckedSession(name, cluster, ledger, this, client, state, past),
                            () -> awaitNode(Phase.SHARING, current -> shareResult(current, state)));
        }

        private void shareResult(SiteSession session, SessionState state) {
            session.shareResult(state.getInherited(), state.getVersionFloor(), refusal -> {
                if (refusal == null) {
                    siteContext.continueSession(past);
                }
                environment.events().scheduleAfter(0, () -> endCommand(refusal));
            });
        }

        private void awaitNode(Phase newPhase, Consumer<SiteSession> step) {
            phase = newPhase;
            environment.events().scheduleAfter(timeoutMicros, () -> {
                if (phase == newPhase) {
                    endCommand(NO_ANSWER);
                }
            });
            runAtNode(step);
        }

        /** A connection ends with the process that accepted it. */
        private void runAtNode(Consumer<SiteSession> step) {
            node.runAction(protocol -> {
                if (protocol == process) {
                    step.accept(protocol.getSiteSession());
                }
            });
        }

        private void endCommand(@Nullable Refusal refusal) {
            if (phase != Phase.ENDED) {
                phase = Phase.ENDED;
                environment.traceOperation(() -> name + (refusal == null ? " is answered" : " fails: " + refusal));
                environment.counters().incrementSum(refusal == null ? "site_session.answered" : "site_session.failed");
                if (refusal != null && listener != OperationListener.NONE && mustBeAnswered()) {
                    throw new Violation(Violation.Kind.UNAVAILABLE, name + " failed avoidably: " + refusal);
                }
                onAnswer.handleOutcome(refusal);
            }
        }

        private Access getAccess() {
            return operation == null ? Access.READ : operation.access();
        }

        private boolean mustBeAnswered() {
            LeaseGrantors leaseGrantors =
                    LeaseGrantors.selectFor(cluster.getMap(), node.getEndpoint().siteId());
            return startMicros - faults.getLastChangeMicros() >= LivenessChecker.TRANSITION_MICROS
                    && faults.isHealthy(node)
                    && leaseGrantors.hasMajority(id -> faults.isHealthy(cluster.getNode(id)))
                    && (getAccess() == Access.READ || rebootedLeaseGrantors.hasTrustedMajority());
        }
    }
}
