package io.causalkv.protocol.site;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.protocol.host.SitePastMirror;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.recovery.DiskVerifier;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.DotCoverage;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the sessions of sites: it serves the commands of its own, and is a registrar of any. Until the first
 * command of a site, no node sends or logs anything for it.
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

    /**
     * The registrars of one site since this node started or last recovered its session. The current ones are last.
     *
     * @param changedAtMicros when the node adopted the current ones
     * @param complete whether no registrars before the first entry can have a past that those lack
     */
    private record History(List<Registrars> entries, long changedAtMicros, boolean complete) {}

    private static final long NEVER = -1;

    private final LocalNode node;
    private final SiteEnvironment environment;
    private final DotCoverage coverage;
    private final Map<Integer, History> historiesBySiteId = new TreeMap<>();
    private final Map<Integer, Registrar> registrarsBySiteId = new TreeMap<>();
    /** Null while the map does not have this node. */
    private @Nullable SiteCommands commands;

    /** Whether the node has started with an empty log, and its replicas have yet to show whether it is new. */
    private boolean startedEmpty;

    private SitePastMirror mirror = SitePastMirror.NONE;
    private @Nullable ClusterMap knownMap;
    /** When this start of the node learned that its log lacks records, or NEVER. */
    private long lossFoundAtMicros = NEVER;

    public SiteSession(LocalNode node, ContextCompactor compactor, DotCoverage coverage, DiskVerifier verifier) {
        this.node = node;
        this.coverage = coverage;
        environment = new SiteEnvironment(
                node, compactor, verifier, () -> mirror, new ArrayDeque<>(), this::deliverLocalMessages);
    }

    /** Call before the node starts. */
    public void setMirror(SitePastMirror mirror) {
        this.mirror = mirror;
    }

    /**
     * Returns a context that covers every command that the site has answered, or null if the node has no lease. The
     * host's monotonic time must have been read after the command arrived.
     */
    public @Nullable Context findPast() {
        return commands == null ? null : commands.findPast();
    }

    /** Reports when {@link #findPast} should be tried again. */
    public void awaitLease(Listener listener) {
        if (commands == null) {
            listener.handleOutcome(refuseOutsideMap());
        } else {
            commands.awaitLease(listener);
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
            commands.shareResult(context, versionFloor, listener);
            deliverLocalMessages();
        }
    }

    public void handleMessage(int senderId, PeerMessage.SiteSession message) {
        dispatchMessage(senderId, message);
        deliverLocalMessages();
    }

    public void handleTick() {
        if (startedEmpty) {
            detectRebuiltHost();
        }
        followLoss();
        registrarsBySiteId.values().forEach(Registrar::handleTick);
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
                && knownMap.getSites().equals(map.getSites())) {
            return;
        }
        startedEmpty |= !node.state().isMapLogged();
        knownMap = map;
        Node self = map.findNode(node.id());
        if (self == null && commands != null) {
            commands.failCommands(refuseOutsideMap());
            commands = null;
        }
        for (Site site : map.getSites()) {
            Registrars registrars = Registrars.selectFor(map, site.id());
            boolean changed = recordRegistrars(registrars);
            if (self != null && self.siteId() == site.id()) {
                if (commands == null) {
                    commands = new SiteCommands(environment, coverage, registrars);
                } else if (changed) {
                    commands.replaceRegistrars(registrars);
                }
            }
        }
    }

    /** A host that has lost the record of its first start, too, looks new until a replica turns out to have had a copy. */
    private void detectRebuiltHost() {
        List<Replica> replicas = node.state().getReplicas();
        if (replicas.stream()
                .anyMatch(replica ->
                        replica.getSelf().hasStream() && replica.getPhase().mayLackAcknowledgedWrites())) {
            node.commits().stageRecord(new LogRecord.SitePastsMarked(true));
            startedEmpty = false;
        } else if (node.state().isMapLogged() && replicas.stream().noneMatch(Replica::isCollecting)) {
            startedEmpty = false;
        }
    }

    /** Discards the registrars when the disk turns out to be old, and ends the loss once the frontier has passed it. */
    private void followLoss() {
        if (!node.state().areSitePastsLost()) {
            lossFoundAtMicros = NEVER;
        } else if (lossFoundAtMicros == NEVER) {
            lossFoundAtMicros = node.getMonotonicMicros();
            registrarsBySiteId.values().forEach(Registrar::stopRegistrar);
            registrarsBySiteId.clear();
            historiesBySiteId.replaceAll(
                    (_, history) -> new History(history.entries, lossFoundAtMicros, history.complete));
        } else if (environment.isCoveredByFrontier(environment.getMaxPositionAt(lossFoundAtMicros))
                && node.commits().getBatchAgeMicros() < node.config().tickMicros()) {
            node.commits().stageRecord(new LogRecord.SitePastsMarked(false));
        }
    }

    /** Returns whether {@code registrars} are other nodes than before. */
    private boolean recordRegistrars(Registrars registrars) {
        History history = historiesBySiteId.get(registrars.siteId());
        var entries = new ArrayList<>(history == null ? List.of() : history.entries);
        if (!entries.isEmpty() && entries.getLast().nodeIds().equals(registrars.nodeIds())) {
            return false;
        }
        boolean complete = history == null ? node.getMap().getEpoch() == 0 : history.complete;
        Registrar former = registrarsBySiteId.remove(registrars.siteId());
        if (former != null) {
            former.stopRegistrar();
            if (former.isRecovered()) {
                entries.subList(0, entries.size() - 1).clear();
                complete = true;
            }
        }
        entries.add(registrars);
        historiesBySiteId.put(
                registrars.siteId(),
                new History(
                        entries, node.getMonotonicMicros(), complete || environment.hasTakenOver(entries.getFirst())));
        return true;
    }

    private void dispatchMessage(int senderId, PeerMessage.SiteSession message) {
        int siteId = message.siteId();
        History history = historiesBySiteId.get(siteId);
        if (history == null || !history.entries.getLast().nodeIds().equals(message.registrarIds())) {
            return;
        }
        switch (message.body()) {
            case SiteSessionMessage.Report report -> getRegistrar(history).handleReport(senderId, report);
            case SiteSessionMessage.Release release -> getRegistrar(history).handleRelease(release.leaseId());
            case SiteSessionMessage.PastReply reply -> getRegistrar(history).handlePastReply(senderId, reply);
            case SiteSessionMessage.PastRequest request -> {
                if (node.getMonotonicMicros() - history.changedAtMicros >= environment.getGrantedLeaseMicros()) {
                    environment.sendMessage(
                            senderId,
                            history.entries.getLast(),
                            new SiteSessionMessage.PastReply(
                                    request.requestId(),
                                    environment.isLogIntact(),
                                    environment.hasTakenOver(history.entries.getLast()),
                                    getKnownPast(siteId).uniteWith(node.state().getFrontier())));
                }
            }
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

    private Registrar getRegistrar(History history) {
        Registrars current = history.entries.getLast();
        return registrarsBySiteId.computeIfAbsent(
                current.siteId(),
                siteId -> new Registrar(
                        environment,
                        current,
                        getKnownPast(siteId),
                        new RegistrarRecovery(
                                environment, history.entries, history.changedAtMicros, history.complete)));
    }

    private Context getKnownPast(int siteId) {
        Context logged = environment.unitePasts(node.state().getSitePast(siteId).past(), mirror.getPast(siteId));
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
