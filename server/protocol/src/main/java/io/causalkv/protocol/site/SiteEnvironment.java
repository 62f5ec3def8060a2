package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.MapExchange;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * What the holder and the lease grantors of one node share.
 *
 * @param nextReportNumber shared by the node's successive holders, because a command can outlive one
 * @param localMessages the messages from this node to itself, which are queued so that handlers never nest
 * @param localDelivery delivers {@code localMessages}
 */
record SiteEnvironment(
        LocalNode node,
        SiteFrontier frontier,
        MapExchange maps,
        PastRecords records,
        CopyRegistry copies,
        MovingClients movingClients,
        AtomicLong nextReportNumber,
        Queue<PeerMessage.SiteSession> localMessages,
        Runnable localDelivery) {
    /** Returns for how long after it sent a report a holder may use the lease. */
    long getLeaseMicros() {
        return node.getTimeoutMicros();
    }

    /** Returns for how long after it received a report a lease grantor honors the lease. Clock rates may differ by 12%. */
    long getGrantedLeaseMicros() {
        return getLeaseMicros() * 9 / 8;
    }

    long getRenewalIntervalMicros() {
        return getLeaseMicros() / 4;
    }

    /** Returns the time after which a message that may have been lost is sent again. */
    long getResendIntervalMicros() {
        return getLeaseMicros() / 8;
    }

    /** Returns a compacted context that covers both arguments; {@code past} itself if it already does. */
    Context unitePasts(Context past, Context added) {
        Context united = frontier.addGapDots(past).uniteWith(frontier.addGapDots(added));
        return united.equals(past) ? past : frontier.compactContext(united);
    }

    /**
     * Applies to {@code past} the change of another node's copy from {@code previous}, which {@code past} covers, to
     * {@code current}. A dot that the other node has compacted is dropped, so that a node whose own frontier has stopped
     * does not accumulate them.
     */
    Context applyChange(Context past, Context previous, Context current) {
        if (current.equals(previous)) {
            return past;
        }
        Dot[] dots = Stream.concat(
                        past.getDots().stream().filter(dot -> !previous.listsDot(dot) || current.listsDot(dot)),
                        current.getDots().stream().filter(dot -> !previous.listsDot(dot)))
                .toArray(Dot[]::new);
        Context changed = frontier.addGapDots(past.removeDots())
                .uniteWith(frontier.addGapDots(current.removeDots()))
                .addDots(dots);
        return changed.equals(past) ? past : frontier.compactContext(changed);
    }

    void sendMessage(int nodeId, LeaseGrantors leaseGrantors, SiteSessionMessage body) {
        var message = new PeerMessage.SiteSession(leaseGrantors.siteId(), leaseGrantors.termEpoch(), body);
        if (nodeId == node.id()) {
            localMessages.add(message);
        } else if (node.getMap().findNode(nodeId) != null) {
            node.sendMessage(nodeId, message);
        }
    }
}
