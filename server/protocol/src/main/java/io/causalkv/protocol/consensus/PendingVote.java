package io.causalkv.protocol.consensus;

import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import java.util.List;
import java.util.stream.IntStream;

/** This node's answer to an {@code accept}. Its reports precede the log batch, which records those that are empty as clean votes (C5). */
record PendingVote(ConsensusMessage.Accept accept, List<WriteReport> reports) {
    static PendingVote createVote(ConsensusGroup group, TransactionHandler handler, ConsensusMessage.Accept accept) {
        return new PendingVote(
                accept,
                accept.requests().stream()
                        .map(request -> group.reportWrites(handler, request))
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
