package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.host.SitePastMirror;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.recovery.DiskVerifier;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the holder and the registrars of one node share.
 *
 * @param localMessages the messages from this node to itself, which are queued so that handlers never nest
 * @param localDelivery delivers {@code localMessages}
 */
record SiteEnvironment(
        LocalNode node,
        ContextCompactor compactor,
        DiskVerifier verifier,
        Supplier<SitePastMirror> mirror,
        Queue<PeerMessage.SiteSession> localMessages,
        Runnable localDelivery) {
    /** Returns whether the logged and mirrored pasts and the frontier cover everything that this node has ever confirmed. */
    boolean isLogIntact() {
        return verifier.allowsReads() && !node.state().areSitePastsLost();
    }

    /** Returns whether this node has completed a recovery as one of {@code registrars}, in this start or an earlier one. */
    boolean hasTakenOver(Registrars registrars) {
        return node.state().getSitePast(registrars.siteId()).registrarIds().equals(registrars.nodeIds());
    }

    /** Returns a bound on the positions that existed at the given monotonic time, or none if there is no cluster time. */
    long getMaxPositionAt(long monotonicMicros) {
        long elapsedMicros = node.getMonotonicMicros() - monotonicMicros;
        // After a restart of all nodes, cluster time resumes at the highest position only when it is established.
        return node.clock().isEstablished()
                ? Math.max(
                                node.clock().getTimeMicros() - elapsedMicros,
                                node.clock().getEstablishedTimeMicros())
                        + node.config().maxClockAheadMicros()
                : Long.MAX_VALUE;
    }

    /**
     * Returns whether the frontier covers the writes of all origins up to {@code position}. If the pasts are lost, it must
     * have no cap at all: nodes that all start without their disks can take a time below the positions on those disks.
     */
    boolean isCoveredByFrontier(long position) {
        Context frontier = node.state().getFrontier();
        return frontier.containsLimits(Context.of(0, position))
                && (frontier.getCapCount() == 0 || !node.state().areSitePastsLost());
    }

    /** Returns for how long after it sent a report a holder may use the lease. */
    long getLeaseMicros() {
        return node.getTimeoutMicros();
    }

    /** Returns for how long after it received a report a registrar honors the lease. Clock rates may differ by 12%. */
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
        Context united = past.uniteWith(added);
        return united.equals(past) ? past : compactor.compactContext(united, 0);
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
        Context changed = past.removeDots().uniteWith(current.removeDots()).addDots(dots);
        return changed.equals(past) ? past : compactor.compactContext(changed, 0);
    }

    /** Logs {@code past} and, in parallel, mirrors it. */
    void savePast(Registrars registrars, Context past, Runnable onDurable) {
        int[] pendingCount = {2};
        Runnable onCopySaved = () -> {
            if (--pendingCount[0] == 0) {
                onDurable.run();
                localDelivery.run();
            }
        };
        node.commits().stageRecord(new LogRecord.SitePastAdvanced(registrars.siteId(), registrars.nodeIds(), past));
        node.commits().runAfterCommit(onCopySaved);
        mirror.get().savePast(registrars.siteId(), past, onCopySaved);
    }

    void sendMessage(int nodeId, Registrars registrars, SiteSessionMessage body) {
        var message = new PeerMessage.SiteSession(registrars.siteId(), registrars.nodeIds(), body);
        if (nodeId == node.id()) {
            localMessages.add(message);
        } else if (node.getMap().findNode(nodeId) != null) {
            node.sendMessage(nodeId, message);
        }
    }
}
