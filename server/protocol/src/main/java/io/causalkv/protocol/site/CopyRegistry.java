package io.causalkv.protocol.site;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Detects that another copy of this node's directories has voted as a lease grantor, which no record on the host shows.
 *
 * <p>A copy starts as a rebooted node does, and each such start takes a higher <em>copy number</em>. Before a process votes, the
 * <em>registrars</em> of most other sites log its number. One that has a higher number proves that another copy has started since.
 */
final class CopyRegistry {
    private static final int MAX_SITE_REGISTRAR_COUNT = 3;

    /** Two failure groups may always be silent (P3), although two starts then share no registrar in a cluster of under six. */
    private static final int MIN_TOLERATED_GROUP_COUNT = 2;

    private static final long NEVER = -1;

    private final LocalNode node;

    /** This process's number. It is logged once the registrars have it. */
    private long copyNumber;

    /** See {@link LogRecord.CopyRegistered#unverifiedMicros}. */
    private long unverifiedMicros;

    private NodeSet repliedIds = NodeSet.EMPTY;
    private long firstReplyMicros = NEVER;
    private long nextRequestMicros;
    private long requestId;
    private boolean isStarted;
    private boolean isComplete;

    CopyRegistry(LocalNode node) {
        this.node = node;
    }

    /** Returns whether this process may vote, and may trust records above {@link #getUnverifiedMicros}. */
    boolean isRegistered() {
        return isComplete || !FeatureLevels.hasLevel6(node.getMap());
    }

    /** Returns a time up to which the node's records may be those of an image, or may have been superseded by another copy. */
    long getUnverifiedMicros() {
        return Math.max(unverifiedMicros, node.disk().getUnverifiedTimeMicros());
    }

    /** Call it in every tick of a node that is, or has been, a lease grantor. */
    void handleTick() {
        if (!FeatureLevels.hasLevel6(node.getMap()) || !node.clock().isEstablished()) {
            return;
        }
        if (!isStarted) {
            startRegistration();
        }
        if (node.disk().getUnverifiedTimeMicros() > unverifiedMicros) {
            takeNumberAbove(copyNumber);
        }
        if (isComplete) {
            return;
        }
        Collection<List<Integer>> registrars = groupRegistrarIdsBySite();
        if (hasEnoughReplies(registrars)) {
            isComplete = true;
            stageIfNewer(new LogRecord.CopyRegistered(node.id(), copyNumber, unverifiedMicros));
        } else if (node.getMonotonicMicros() >= nextRequestMicros) {
            nextRequestMicros = node.getMonotonicMicros() + node.getTimeoutMicros() / 4;
            registrars.stream()
                    .flatMap(List::stream)
                    .filter(id -> !repliedIds.contains(id))
                    .forEach(id -> sendMessage(id, new SiteSessionMessage.CopyRequest(requestId, copyNumber)));
        }
    }

    void handleRequest(int senderId, SiteSessionMessage.CopyRequest request) {
        Runnable sendReply = () -> sendMessage(
                senderId,
                new SiteSessionMessage.CopyReply(
                        request.requestId(),
                        node.state().getRegisteredCopy(senderId).copyNumber()));
        if (stageIfNewer(new LogRecord.CopyRegistered(senderId, request.copyNumber(), 0))) {
            node.commits().runAfterCommit(sendReply);
        } else {
            sendReply.run();
        }
    }

    void handleReply(int senderId, SiteSessionMessage.CopyReply reply) {
        if (!isStarted || isComplete || reply.requestId() != requestId) {
            return;
        }
        if (reply.copyNumber() > copyNumber) {
            unverifiedMicros = Math.max(unverifiedMicros, node.state().getMaxSiteContextTimestamp());
            takeNumberAbove(reply.copyNumber());
        } else {
            repliedIds = repliedIds.uniteWith(NodeSet.of(senderId));
            firstReplyMicros = firstReplyMicros == NEVER ? node.getMonotonicMicros() : firstReplyMicros;
        }
    }

    /** A node with empty directories is a new copy too, unless cluster time has only just begun, as in a new cluster. */
    private void startRegistration() {
        isStarted = true;
        LogRecord.CopyRegistered logged = node.state().getRegisteredCopy(node.id());
        copyNumber = logged.copyNumber();
        unverifiedMicros = logged.unverifiedMicros();
        // A reply to an earlier process has another id.
        requestId = node.clock().getTimeMicros();
        if (copyNumber > 0 || node.state().getMaxSiteContextTimestamp() > 0) {
            return;
        }
        if (node.clock().getEstablishedTimeMicros() - node.clock().getOriginMicros() < node.getTimeoutMicros()) {
            isComplete = true;
        } else {
            takeNumberAbove(copyNumber);
        }
    }

    /** The time separates two copies that start from the same number. */
    private void takeNumberAbove(long usedNumber) {
        copyNumber = Math.max(usedNumber + 1, node.clock().getTimeMicros());
        unverifiedMicros = getUnverifiedMicros();
        requestId++;
        repliedIds = NodeSet.EMPTY;
        firstReplyMicros = NEVER;
        nextRequestMicros = 0;
        isComplete = false;
    }

    /** The silent sites of two starts together omit a site, if each has fewer than half of the failure groups. */
    private boolean hasEnoughReplies(Collection<List<Integer>> registrars) {
        if (registrars.stream().flatMap(List::stream).allMatch(repliedIds::contains)) {
            return true;
        }
        if (firstReplyMicros == NEVER || node.getMonotonicMicros() - firstReplyMicros < node.getTimeoutMicros() / 2) {
            return false;
        }
        IntStream silentIds = registrars.stream()
                .filter(ids -> ids.stream().filter(repliedIds::contains).count() <= ids.size() / 2)
                .mapToInt(List::getFirst);
        var quorum = GroupQuorum.createForCluster(node.getMap());
        int silentCount = quorum.countIndependentSites(silentIds, Integer.MAX_VALUE);
        IntStream allIds = registrars.stream().mapToInt(List::getFirst);
        return silentCount <= MIN_TOLERATED_GROUP_COUNT
                || quorum.countIndependentSites(allIds, 2 * silentCount + 1) > 2 * silentCount;
    }

    /** Returns the nodes with the lowest ids of each other site: three, or one if it has fewer. */
    private Collection<List<Integer>> groupRegistrarIdsBySite() {
        Node self = node.getMap().findNode(node.id());
        return node.getMap().getNodes().stream()
                .filter(other -> self == null || other.siteId() != self.siteId())
                .collect(Collectors.groupingBy(
                        Node::siteId, TreeMap::new, Collectors.mapping(Node::id, Collectors.toList())))
                .values()
                .stream()
                .map(ids -> ids.stream()
                        .sorted()
                        .limit(ids.size() < MAX_SITE_REGISTRAR_COUNT ? 1 : MAX_SITE_REGISTRAR_COUNT)
                        .toList())
                .toList();
    }

    private boolean stageIfNewer(LogRecord.CopyRegistered record) {
        boolean isNewer = record.copyNumber()
                > node.state().getRegisteredCopy(record.nodeId()).copyNumber();
        if (isNewer) {
            node.commits().stageRecord(record);
        }
        return isNewer;
    }

    /** These messages belong to no site or term. */
    private void sendMessage(int nodeId, SiteSessionMessage body) {
        if (node.getMap().findNode(nodeId) != null) {
            node.sendMessage(nodeId, new PeerMessage.SiteSession(0, 0, body));
        }
    }
}
