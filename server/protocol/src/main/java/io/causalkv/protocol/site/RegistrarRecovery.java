package io.causalkv.protocol.site;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.List;

/**
 * Decides when a registrar may vote, after its node has started or the site's registrars have changed. It may have lost
 * its disk or be new, and it has forgotten its leases. So it waits until:
 *
 * <ul>
 *   <li>all earlier leases have expired;
 *   <li>the frontier has passed every position that the session can have reached before; and
 *   <li>the other registrars, former ones too, have sent what the frontier cannot cover, which is the writes of capped
 *       origins. It stops waiting for those that are silent, unless they are a majority and so may still be serving.
 * </ul>
 */
final class RegistrarRecovery {
    private final SiteEnvironment environment;
    private final LocalNode node;
    private final List<Registrars> history;
    private final long changedAtMicros;
    private final long replyDeadlineMicros;
    private final long requestId;
    private NodeSet silentIds;
    private long nextRequestMicros;

    /**
     * Creates the recovery, at the first use of the session.
     *
     * @param history the site's registrars since the node started or last recovered; the current ones are last
     * @param changedAtMicros when the node started or adopted the current registrars
     */
    RegistrarRecovery(SiteEnvironment environment, List<Registrars> history, long changedAtMicros) {
        this.environment = environment;
        this.history = List.copyOf(history);
        this.changedAtMicros = changedAtMicros;
        node = environment.node();
        replyDeadlineMicros = node.getMonotonicMicros() + node.getTimeoutMicros() / 2;
        requestId = node.host().random().nextLong();
        silentIds = history.stream()
                .map(Registrars::nodeIds)
                .reduce(NodeSet.EMPTY, NodeSet::uniteWith)
                .subtract(NodeSet.of(node.id()));
    }

    void handleReply(int senderId, SiteSessionMessage.PastReply reply) {
        if (reply.requestId() == requestId) {
            silentIds = silentIds.subtract(NodeSet.of(senderId));
        }
    }

    /** Sends the requests that are due, and returns whether the recovery is complete. */
    boolean advanceRecovery() {
        long nowMicros = node.getMonotonicMicros();
        if (nowMicros >= nextRequestMicros) {
            nextRequestMicros = nowMicros + environment.getResendIntervalMicros();
            silentIds = NodeSet.of(silentIds.stream()
                    .filter(id -> node.getMap().findNode(id) != null)
                    .toArray());
            var request = new SiteSessionMessage.PastRequest(requestId);
            silentIds.stream().forEach(id -> environment.sendMessage(id, history.getLast(), request));
        }
        long elapsedMicros = nowMicros - changedAtMicros;
        long maxEarlierPosition =
                node.clock().getTimeMicros() - elapsedMicros + node.config().maxClockAheadMicros();
        return elapsedMicros >= environment.getGrantedLeaseMicros()
                && node.clock().isEstablished()
                && node.state().getFrontier().getTimestamp() >= maxEarlierPosition
                && (silentIds.isEmpty() || nowMicros >= replyDeadlineMicros)
                && history.stream().noneMatch(this::hasSilentMajority);
    }

    private boolean hasSilentMajority(Registrars registrars) {
        return registrars.nodeIds().intersectWith(silentIds).stream().count() >= registrars.getMajorityCount();
    }
}
