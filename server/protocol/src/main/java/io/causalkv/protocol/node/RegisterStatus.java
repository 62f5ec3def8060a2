package io.causalkv.protocol.node;

import io.causalkv.core.Versioned;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.RegisterState;
import io.causalkv.protocol.state.Replica;

/** What the status that a replica sends says about its register from feature level 6. */
final class RegisterStatus {
    private RegisterStatus() {}

    static ReplicaStatus extendStatus(LocalNode node, Replica replica, ReplicaStatus status) {
        ReplicaStatus extended = status;
        // Only a leader at feature level 6 creates guards, and this node may not have its map yet.
        for (OriginStream stream : replica.getStreams()) {
            extended = extended.withExtension(
                    ReplicaStatus.FIRST_CONFLICT_TAG + stream.getOrigin(),
                    WriteConflicts.findConflictPosition(node, replica, stream));
        }
        extended =
                extended.withExtension(ReplicaStatus.GAP_CONFLICT_TAG, WriteConflicts.findGapConflictPosition(replica));
        if (!FeatureLevels.hasLevel6(node.getMap())) {
            return extended;
        }
        RegisterState state = replica.getRegisterState();
        long extendedExpiry = state.getRegister().computeExtendedExpiry();
        if (extendedExpiry != Versioned.NO_EXPIRY) {
            RegisterVersion accepted = state.getRegister().accepted();
            extended = extended.withExtension(ReplicaStatus.EXTENDED_EXPIRY_TAG, extendedExpiry)
                    .withExtension(
                            ReplicaStatus.ACCEPTED_POSITION_TAG,
                            accepted.ballot().position())
                    .withExtension(ReplicaStatus.ACCEPTED_SEQUENCE_TAG, accepted.sequence());
        }
        long timeMicros = node.clock().isEstablished() ? node.clock().getTimeMicros() : Long.MAX_VALUE;
        return extended.withExtension(
                        ReplicaStatus.PROMISED_POSITION_TAG,
                        state.getRegister().promised().position())
                .withExtension(ReplicaStatus.FORGOTTEN_THROUGH_TAG, state.findForgottenThrough(timeMicros));
    }
}
