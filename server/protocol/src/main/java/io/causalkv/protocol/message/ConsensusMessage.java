package io.causalkv.protocol.message;

import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.Watermarks;
import java.util.List;

/** A message about the {@link Register} of a shard. Any may be lost, repeated or overtaken. All state in it is durable at its sender. */
public sealed interface ConsensusMessage {
    /** Requests a {@link Promise} of {@code ballot}. */
    record Prepare(Ballot ballot) implements ConsensusMessage {}

    /** Answers a {@link Prepare}. It is a refusal if {@code register} has promised a higher ballot. */
    record Promise(Register register, List<Watermarks> watermarks) implements ConsensusMessage {}

    /** Requests a {@link Vote} for the round {@code roundNumber} of the ballot of {@code change}. */
    record Accept(long roundNumber, RegisterChange change, List<VoteRequest> requests) implements ConsensusMessage {}

    /**
     * Answers the {@link Accept} with {@code ballot} and {@code roundNumber}. It is a refusal if {@code promised} is higher.
     *
     * @param accepted false if the sender lacks an earlier change, or has not logged its clean votes
     * @param reports one for each of the requests
     */
    record Vote(Ballot ballot, long roundNumber, Ballot promised, boolean accepted, List<WriteReport> reports)
            implements ConsensusMessage {}

    /** States that the sender needs a leader and hears none. The addressee sends its value, or starts an election. */
    record LeaderRequest() implements ConsensusMessage {}

    /** Asks the leader to finish its proposals, resign, and send a {@link LeaderRequest} to the sender, which is the preferred leader. */
    record HandoverRequest() implements ConsensusMessage {}

    /** Requests a {@link CopyReply}. {@code copyId} is unique. */
    record CopyRequest(long copyId) implements ConsensusMessage {}

    /** The state of a member, whether or not it may vote. */
    record CopyReply(long copyId, Register register, List<Watermarks> watermarks) implements ConsensusMessage {}
}
