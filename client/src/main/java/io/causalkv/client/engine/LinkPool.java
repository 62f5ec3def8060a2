package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All links of an engine. A link exists from its first use until it has been idle for its timeout.
 *
 * <p>A rebind does not move the process, so all bindings share the links of the preferred site. Only nodes that emulate
 * a WAN treat a client as being at its bound site, and with those each site has links of its own.
 */
final class LinkPool {
    private static final Failure IDLE = new Failure(ErrorCode.UNREACHABLE, "the connection was idle");

    private final Dispatcher dispatcher;
    private final List<NodeLink> links = new ArrayList<>();
    private final List<@Nullable NodeLink[]> linksBySiteAndNode = new ArrayList<>();
    private int preferredSiteId;
    private boolean shared;

    LinkPool(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    void setPreferredSite(int siteId) {
        preferredSiteId = siteId;
    }

    /** Records that a node's connections do not depend on the site in their hello. */
    void enableSharing() {
        shared = true;
    }

    /** Returns the site whose links a client uses while it is bound to {@code boundSiteId}. */
    int getClientSiteId(int boundSiteId) {
        return shared ? preferredSiteId : boundSiteId;
    }

    List<NodeLink> getLinks() {
        return links;
    }

    NodeLink getLink(int boundSiteId, int nodeId) {
        int siteId = getClientSiteId(boundSiteId);
        while (linksBySiteAndNode.size() <= siteId) {
            linksBySiteAndNode.add(new NodeLink[0]);
        }
        @Nullable NodeLink[] linksByNode = linksBySiteAndNode.get(siteId);
        if (nodeId >= linksByNode.length) {
            linksByNode = Arrays.copyOf(linksByNode, 2 * nodeId + 1);
            linksBySiteAndNode.set(siteId, linksByNode);
        }
        NodeLink link = linksByNode[nodeId];
        if (link == null) {
            link = new NodeLink(dispatcher, siteId, dispatcher.getMap().getNode(nodeId));
            linksByNode[nodeId] = link;
            links.add(link);
        }
        return link;
    }

    void handleTick(long nowMicros, long elapsedMicros) {
        boolean hasIdleLink = false;
        for (int index = 0; index < links.size(); index++) {
            NodeLink link = links.get(index);
            link.handleTick(nowMicros, elapsedMicros);
            hasIdleLink |= link.isIdle(nowMicros);
        }
        if (hasIdleLink) {
            removeLinks(link -> link.isIdle(nowMicros), IDLE);
        }
    }

    void handleMapChange() {
        removeLinks(
                link -> !link.node.equals(dispatcher.getMap().findNode(link.node.id())),
                new Failure(ErrorCode.UNREACHABLE, "the node was removed or moved"));
        links.forEach(NodeLink::updateRoundTrip);
    }

    /** Closes the links that pass {@code filter}. Their operations are routed again. */
    void removeLinks(Predicate<NodeLink> filter, Failure cause) {
        List<NodeLink> removed = links.stream().filter(filter).toList();
        links.removeIf(filter);
        removed.forEach(link -> linksBySiteAndNode.get(link.clientSiteId)[link.node.id()] = null);
        removed.forEach(link -> link.closeLink(cause));
    }
}
