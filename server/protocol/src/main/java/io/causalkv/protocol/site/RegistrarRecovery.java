package io.causalkv.protocol.site;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decides when a registrar may vote, after its node has started or the site's registrars have changed. It may have lost
 * its disk or be new, and it has forgotten its leases. So it waits until:
 *
 * <ul>
 *   <li>all earlier leases have expired, and no majority of former registrars can still be granting any;
 *   <li>the frontier's timestamp has passed every position that the session can have reached before; and
 *   <li>it has the past of an intact member of every majority, current or former. If those are lost, the frontier must
 *       pass that position for the capped origins too, and then covers whatever they had.
 * </ul>
 *
 * <p>A node that has started after a change does not know the former registrars. It also needs the past of a registrar
 * that has taken over from them, or else that same frontier.
 */
final class RegistrarRecovery {
    private final SiteEnvironment environment;
    private final LocalNode node;
    private final List<Registrars> history;
    private final long changedAtMicros;
    private final long requestId;
    /** The registrars in the map that have not replied. */
    private NodeSet silentIds;

    private NodeSet intactIds = NodeSet.EMPTY;
    private boolean historyComplete;
    private long nextRequestMicros;

    /**
     * Creates the recovery, at the first use of the session.
     *
     * @param history the site's registrars since the node started or last recovered; the current ones are last
     * @param changedAtMicros when the node started or adopted the current registrars
     * @param historyComplete false if earlier registrars than those may have served the site
     */
    RegistrarRecovery(
            SiteEnvironment environment, List<Registrars> history, long changedAtMicros, boolean historyComplete) {
        this.historyComplete = historyComplete;
        this.environment = environment;
        this.history = List.copyOf(history);
        this.changedAtMicros = changedAtMicros;
        node = environment.node();
        requestId = node.host().random().nextLong();
        silentIds = listOtherIds();
    }

    void handleReply(int senderId, SiteSessionMessage.PastReply reply) {
        if (reply.requestId() == requestId) {
            silentIds = silentIds.subtract(NodeSet.of(senderId));
            historyComplete |= reply.takenOver();
            intactIds = reply.intact() ? intactIds.uniteWith(NodeSet.of(senderId)) : intactIds;
        }
    }

    /** Sends the requests that are due, and returns whether the recovery is complete. */
    boolean advanceRecovery() {
        long nowMicros = node.getMonotonicMicros();
        if (nowMicros >= nextRequestMicros) {
            nextRequestMicros = nowMicros + environment.getResendIntervalMicros();
            NodeSet otherIds = listOtherIds();
            silentIds = silentIds.intersectWith(otherIds);
            var request = new SiteSessionMessage.PastRequest(requestId);
            otherIds.subtract(historyComplete ? intactIds : NodeSet.EMPTY).stream()
                    .forEach(id -> environment.sendMessage(id, history.getLast(), request));
        }
        long maxEarlierPosition = environment.getMaxPositionAt(changedAtMicros);
        NodeSet knownIds = environment.isLogIntact() ? intactIds.uniteWith(NodeSet.of(node.id())) : intactIds;
        return nowMicros - changedAtMicros >= environment.getGrantedLeaseMicros()
                && !hasMajority(silentIds::contains)
                && node.state().getFrontier().getTimestamp() >= maxEarlierPosition
                && ((historyComplete && !hasMajority(id -> !knownIds.contains(id)))
                        || environment.isCoveredByFrontier(maxEarlierPosition));
    }

    /** Returns whether {@code condition} holds for a majority of the current registrars, or of any former ones. */
    private boolean hasMajority(IntPredicate condition) {
        return history.stream()
                .anyMatch(registrars ->
                        registrars.nodeIds().stream().filter(condition).count() >= registrars.getMajorityCount());
    }

    private NodeSet listOtherIds() {
        return NodeSet.of(history.stream()
                .flatMapToInt(registrars -> registrars.nodeIds().stream())
                .filter(id -> id != node.id() && node.getMap().findNode(id) != null)
                .toArray());
    }
}
