package io.causalkv.protocol.site;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.host.SiteContextMirror;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.MapExchange;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.recovery.DiskVerifier;
import io.causalkv.protocol.request.ContextStamper;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.DotCoverage;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the sessions of sites: it serves the commands of its own, and is a lease grantor of any. While a site
 * has no commands, nodes send or log something for it only to recover a missing record.
 *
 * <p>The host runs a command in three steps: it takes the context from {@link #findPast}, runs the command's operations
 * under it, and answers once {@link #shareResult} has succeeded for what the command has written or read.
 */
public final class SiteSession {
    /** Called exactly once, possibly within the call that takes it. It must not call the protocol. */
    public interface Listener {
        /** Reports success if {@code refusal} is null. */
        void handleOutcome(@Nullable Refusal refusal);
    }

    /** What a command does with the site's past. */
    public enum Access {
        /** It only reads under the past, so an upper bound suffices while the lease grantors cannot recover it. */
        READ,
        /** A write or a token depends on the past. A bound would hide such a write, and make its readers be refused whole shards. */
        WRITE
    }

    /** The current lease grantors of a site, which this node has known since {@code adoptedAtMicros}. */
    private record Term(LeaseGrantors leaseGrantors, long adoptedAtMicros) {}

    private final LocalNode node;
    private final ContextStamper stamper;
    private final SiteEnvironment environment;
    private final PastRecords records;
    private final CopyRegistry copies;
    private final Map<Integer, Term> termsBySiteId = new TreeMap<>();
    private final Map<Integer, LeaseGrantor> leaseGrantorsBySiteId = new TreeMap<>();
    /** Null while the map does not have this node. */
    private @Nullable SiteCommands commands;

    private @Nullable ClusterMap knownMap;

    public SiteSession(
            LocalNode node,
            ContextCompactor compactor,
            DotCoverage coverage,
            DiskVerifier verifier,
            MapExchange maps,
            FrontierTracker tracker) {
        this.node = node;
        stamper = new ContextStamper(node.state());
        copies = new CopyRegistry(node);
        records = new PastRecords(node, verifier, tracker, copies);
        var frontier = new SiteFrontier(node, tracker, compactor, coverage);
        environment = new SiteEnvironment(
                node,
                frontier,
                maps,
                records,
                copies,
                new MovingClients(node, frontier),
                new AtomicLong(1),
                new ArrayDeque<>(),
                this::deliverLocalMessages);
    }

    /** As {@link ContextCompactor#findCoveringFrontier}, but with a stamp, and also while the log is stalled. */
    public @Nullable Context findCoveringFrontier(Context context, long minTimestamp) {
        Context covering =
                environment.frontier().findCoveringFrontier(stamper.replaceMissingStamps(context), minTimestamp);
        return covering == null ? null : stampPast(covering);
    }

    /** Call before the node starts. */
    public void setMirror(SiteContextMirror mirror) {
        records.setMirror(mirror);
    }

    /** Call for each health check of a load balancer, which may move the node's clients between sites. See {@link MovingClients}. */
    public void recordHealthCheck() {
        environment.movingClients().recordHealthCheck();
    }

    /** Returns the {@code minReportNumber} for the commands that have arrived so far. */
    public long getNextReportNumber() {
        return environment.nextReportNumber().get();
    }

    /**
     * Returns a context that covers all that the site had answered when a command arrived, or null until a majority of the
     * lease grantors has supplied one for {@code access}.
     *
     * @param minReportNumber a result of {@link #getNextReportNumber}. It and the host's monotonic time must be from after the arrival
     */
    public @Nullable Context findPast(Access access, long minReportNumber) {
        SiteCommands current = commands;
        if (current == null) {
            return null;
        }
        // The only lease grantor of a site answers within this call.
        current.requestPast(minReportNumber);
        deliverLocalMessages();
        Context past = current.findPast(access, minReportNumber);
        return past == null ? null : stampPast(past);
    }

    /** Returns the version floor that belongs to the last result of {@link #findPast}. It is 0 below feature level 6. */
    public long getVersionFloor() {
        return commands == null ? 0 : FloorDot.findFloor(commands.getKnownPast());
    }

    /**
     * Returns the version floor of a connection that a load balancer may have moved here, or 0. Call it once, when {@link #findPast} has
     * first succeeded for that connection. The last site cannot pass the real floor on, since its isolation may be why the write has failed.
     */
    public long computeMoveFloor() {
        return environment.movingClients().computeMoveFloor();
    }

    /** Returns the known past without the bound that {@link #findPast} adds for reads, or null if it adds none. */
    public @Nullable Context findPastWithoutBound(long minReportNumber) {
        if (commands == null || commands.findPast(Access.WRITE, minReportNumber) != null) {
            return null;
        }
        Context past = environment.frontier().addGapDots(commands.getKnownPast());
        return stampPast(past);
    }

    private Context stampPast(Context past) {
        boolean isLogCurrent = !SiteFrontier.isLogStalled(node)
                && node.clock().getOriginMicros() <= node.state().getClockEpochMicros();
        return stamper.stampPast(FloorDot.removeFloor(past), isLogCurrent);
    }

    /** Reports when {@link #findPast} should be tried again. */
    public void awaitPast(Access access, long minReportNumber, Listener listener) {
        if (commands == null) {
            listener.handleOutcome(refuseOutsideMap());
        } else {
            commands.awaitPast(access, minReportNumber, listener);
            deliverLocalMessages();
        }
    }

    /**
     * Reports success once each command that starts later, at any node of the site, has {@code context} in its past and
     * writes versions above {@code versionFloor}. On a refusal, the command must not be answered with its result.
     */
    public void shareResult(Context context, long versionFloor, Listener listener) {
        if (commands == null) {
            listener.handleOutcome(refuseOutsideMap());
        } else {
            commands.shareResult(
                    node.state().addGapDots(context).withProvenance(Provenance.NONE), versionFloor, listener);
            deliverLocalMessages();
        }
    }

    public void handleMessage(int senderId, PeerMessage.SiteSession message) {
        switch (message.body()) {
            case SiteSessionMessage.CopyRequest request -> copies.handleRequest(senderId, request);
            case SiteSessionMessage.CopyReply reply -> copies.handleReply(senderId, reply);
            case SiteSessionMessage.StrandedRequest request ->
                environment.movingClients().getStrandedDots().handleRequest(senderId, request);
            case SiteSessionMessage.StrandedReply reply ->
                environment.movingClients().getStrandedDots().handleReply(senderId, reply);
            default -> dispatchMessage(senderId, message);
        }
        deliverLocalMessages();
    }

    public void handleTick() {
        records.handleTick();
        environment.movingClients().handleTick();
        if (node.state().getMaxSiteContextTimestamp() > 0 || !leaseGrantorsBySiteId.isEmpty()) {
            copies.handleTick();
        }
        termsBySiteId.values().forEach(this::recoverMissingRecord);
        leaseGrantorsBySiteId.values().forEach(LeaseGrantor::handleTick);
        if (commands != null) {
            commands.handleTick();
        }
        deliverLocalMessages();
    }

    /** Call at the start, and whenever the map may have changed. */
    public void followMap() {
        ClusterMap map = node.getMap();
        if (knownMap != null
                && knownMap.getNodes().equals(map.getNodes())
                && knownMap.getSites().equals(map.getSites())
                && knownMap.getProperties().equals(map.getProperties())) {
            return;
        }
        knownMap = map;
        Node self = map.findNode(node.id());
        if (self == null && commands != null) {
            commands.failCommands(refuseOutsideMap());
            commands = null;
        }
        for (Site site : map.getSites()) {
            LeaseGrantors leaseGrantors = LeaseGrantors.selectFor(map, site.id());
            Term known = termsBySiteId.get(site.id());
            if (known == null || !known.leaseGrantors.isSameTerm(leaseGrantors)) {
                adoptTerm(leaseGrantors);
            }
            if (self != null && self.siteId() == site.id()) {
                if (commands == null) {
                    commands = new SiteCommands(environment, leaseGrantors);
                } else {
                    commands.setLeaseGrantors(leaseGrantors);
                }
            }
        }
    }

    private void adoptTerm(LeaseGrantors leaseGrantors) {
        LeaseGrantor former = leaseGrantorsBySiteId.remove(leaseGrantors.siteId());
        if (former != null) {
            former.stopLeaseGrantor();
        }
        termsBySiteId.put(leaseGrantors.siteId(), new Term(leaseGrantors, node.getMonotonicMicros()));
    }

    /** A lease grantor without a current record of the term recovers before any command, since a later outage could prevent it. */
    private void recoverMissingRecord(Term term) {
        if (!term.leaseGrantors.nodeIds().contains(node.id())) {
            return;
        }
        int siteId = term.leaseGrantors.siteId();
        LeaseGrantor leaseGrantor = leaseGrantorsBySiteId.get(siteId);
        if (leaseGrantor != null && leaseGrantor.hasSavedPast() && !records.isLogged(siteId)) {
            // The disk has turned out to be an old image, after the lease grantor recovered from it.
            adoptTerm(term.leaseGrantors);
        } else if (!records.hasCurrentCopies(siteId)
                || records.getTermEpoch(siteId) != term.leaseGrantors.termEpoch()) {
            getLeaseGrantor(term);
        }
    }

    private void dispatchMessage(int senderId, PeerMessage.SiteSession message) {
        int siteId = message.siteId();
        Term term = termsBySiteId.get(siteId);
        if (term == null || term.leaseGrantors.termEpoch() != message.termEpoch()) {
            return;
        }
        switch (message.body()) {
            case SiteSessionMessage.Report report -> getLeaseGrantor(term).handleReport(senderId, report);
            case SiteSessionMessage.NumberedReport report ->
                getLeaseGrantor(term).handleNumberedReport(senderId, report);
            case SiteSessionMessage.Release release -> getLeaseGrantor(term).handleRelease(release.holderId());
            case SiteSessionMessage.PastReply reply -> getLeaseGrantor(term).handlePastReply(senderId, reply);
            case SiteSessionMessage.PastRequest request -> handlePastRequest(senderId, term, request);
            case SiteSessionMessage.CopyRequest _,
                    SiteSessionMessage.CopyReply _,
                    SiteSessionMessage.StrandedRequest _,
                    SiteSessionMessage.StrandedReply _ ->
                throw new IllegalStateException("message=" + message + " belongs to no term");
            case SiteSessionMessage.Recovering _ -> {
                if (commands != null) {
                    commands.handleRecovering();
                }
            }
            case SiteSessionMessage.Grant grant -> {
                if (commands != null && commands.getSiteId() == siteId) {
                    commands.handleGrant(senderId, grant);
                }
            }
        }
    }

    private void handlePastRequest(int senderId, Term term, SiteSessionMessage.PastRequest request) {
        int siteId = term.leaseGrantors.siteId();
        if (records.fenceEarlierTerms(term.leaseGrantors)
                && node.getMonotonicMicros() - term.adoptedAtMicros >= environment.getGrantedLeaseMicros()) {
            environment.sendMessage(
                    senderId,
                    term.leaseGrantors,
                    new SiteSessionMessage.PastReply(
                            request.requestId(),
                            records.isIntact(siteId),
                            records.getTermEpoch(siteId),
                            getKnownPast(siteId)));
        }
    }

    private LeaseGrantor getLeaseGrantor(Term term) {
        return leaseGrantorsBySiteId.computeIfAbsent(
                term.leaseGrantors.siteId(),
                siteId -> new LeaseGrantor(
                        environment,
                        term.leaseGrantors,
                        getKnownPast(siteId),
                        new LeaseGrantorRecovery(environment, term.leaseGrantors, term.adoptedAtMicros)));
    }

    private Context getKnownPast(int siteId) {
        Context logged = records.getPast(siteId);
        return commands != null && commands.getSiteId() == siteId
                ? environment.unitePasts(logged, commands.getKnownPast())
                : logged;
    }

    private void deliverLocalMessages() {
        while (!environment.localMessages().isEmpty()) {
            dispatchMessage(node.id(), environment.localMessages().remove());
        }
    }

    private Refusal refuseOutsideMap() {
        return new Refusal(ErrorCode.ISOLATED, "node " + node.id() + " is not in the cluster map", false);
    }
}
