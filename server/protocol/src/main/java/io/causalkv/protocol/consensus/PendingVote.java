package io.causalkv.protocol.consensus;

import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.SettledBound;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** This node's answer to an {@code accept}. Its reports precede the log batch, which records those that are empty as clean votes (C5). */
record PendingVote(ConsensusMessage.Accept accept, List<WriteReport> reports) {
    /** {@code stagedChanges} include that of {@code accept}. */
    static PendingVote createVote(
            ConsensusGroup group,
            TransactionHandler handler,
            ConsensusMessage.Accept accept,
            Collection<RegisterChange> stagedChanges) {
        long timeMicros = group.node().clock().peekPosition(0);
        Set<Long> lateIds = Stream.concat(
                        group.getRegister()
                                        .accepted()
                                        .ballot()
                                        .equals(accept.change().version().ballot())
                                ? group.getRegister().decisions().stream()
                                : Stream.empty(),
                        stagedChanges.stream().flatMap(change -> change.addedDecisions().stream()))
                .filter(decision -> decision.extendedExpiry() <= timeMicros)
                .map(Decision::id)
                .collect(Collectors.toSet());
        // E9: this member may have reported the expiry already. Any report that is not empty withholds its support.
        var lateReport = new WriteReport(
                List.of(),
                List.of(new SettledBound(accept.change().version().ballot().nodeId(), 0)));
        return new PendingVote(
                accept,
                accept.requests().stream()
                        .map(request -> {
                            WriteReport report = group.reportWrites(handler, request);
                            return report.isEmpty() && lateIds.contains(request.decisionId()) ? lateReport : report;
                        })
                        .toList());
    }

    /** Returns the change that must be durable before {@link #toMessage}. */
    RegisterChange toChange() {
        return accept.change().withStatus(listCleanIds(), Decision.Status.CLEAN);
    }

    ConsensusMessage.Vote toMessage(Register register) {
        RegisterVersion version = accept.change().version();
        // A decision may have arrived later in the same batch, with the whole value.
        boolean isLogged = listCleanIds().stream().noneMatch(id -> register.hasStatus(id, Decision.Status.PROPOSED));
        return new ConsensusMessage.Vote(
                version.ballot(),
                accept.roundNumber(),
                register.promised(),
                isLogged && register.accepted().includes(version),
                reports);
    }

    private List<Long> listCleanIds() {
        return IntStream.range(0, reports.size())
                .filter(index -> accept.requests().get(index).hasDecision()
                        && reports.get(index).isEmpty())
                .mapToObj(index -> accept.requests().get(index).decisionId())
                .toList();
    }
}
