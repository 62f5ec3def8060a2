package io.causalkv.protocol.node;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.state.Replica;

/** What the status that a replica sends says about its register from feature level 6. */
final class RegisterStatus {
    private RegisterStatus() {}

    static ReplicaStatus extendStatus(LocalNode node, Replica replica, ReplicaStatus status) {
        if (!FeatureLevels.hasLevel6(node.getMap())) {
            return status;
        }
        return status.withExtension(
                ReplicaStatus.PROMISED_POSITION_TAG,
                replica.getRegisterState().getRegister().promised().position());
    }
}
