package io.causalkv.simulator.host;

import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.runtime.Environment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A connection from a client to one start of a node. It uses the links of the site that its {@link Request.Hello}
 * names. Once a direction loses a message it delivers nothing more, and sends no reset.
 */
final class ClientConnection implements Connection {
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SimulatedNode node;
    private final ConnectionListener listener;

    /** The node that serves the requests. It differs from {@link #node} if that forwards them. */
    private SimulatedNode target;

    private Site site;
    private Stream requests;
    private Stream replies;
    private @Nullable NodeProcess acceptingProcess;

    ClientConnection(SimulatedCluster cluster, Site site, SimulatedNode node, ConnectionListener listener) {
        this.cluster = cluster;
        this.site = site;
        this.node = node;
        target = node;
        this.listener = listener;
        environment = cluster.getEnvironment();
        requests = new Stream(Endpoint.forClients(site.id()), node.getEndpoint());
        replies = new Stream(node.getEndpoint(), Endpoint.forClients(site.id()));
    }

    @Override
    public void sendRequest(Request original) {
        if (original instanceof Request.Hello hello) {
            site = Objects.requireNonNullElse(cluster.getMap().findSite(hello.site()), site);
            requests = new Stream(Endpoint.forClients(site.id()), node.getEndpoint());
            replies = new Stream(node.getEndpoint(), Endpoint.forClients(site.id()));
            target = hello.forwarded() ? cluster.getNode(hello.nodeId()) : node;
            requests.sendAction(this::acceptConnection);
        } else if (original instanceof Request.Write write) {
            cluster.notifyObservers(observer -> splitItems(write).forEach(observer::handleWriteSent));
        }
        Request filtered = cluster.getFilter()
                .filterRequest(
                        target.getId(), cluster.getProfile().forcesLastResort() ? toLastResort(original) : original);
        if (filtered != null) {
            Request request = cluster.getProfile().usesCodecs() ? Codecs.copyRequest(filtered) : filtered;
            requests.sendAction(() -> deliverRequest(original, request));
        }
    }

    /** Requests that are in flight still arrive. */
    @Override
    public void close() {
        replies.broken = true;
    }

    private static List<Request.Write> splitItems(Request.Write write) {
        return write.items().stream()
                .map(item -> new Request.Write(
                        write.id(), List.of(item), write.context(), write.backdated(), write.deadlineMicros()))
                .toList();
    }

    private static Request toLastResort(Request request) {
        return switch (request) {
            case Request.Get get -> new Request.Get(get.id(), get.key(), get.context(), get.mode(), true);
            case Request.Scan scan ->
                new Request.Scan(
                        scan.id(),
                        scan.range(),
                        scan.limit(),
                        scan.context(),
                        true,
                        scan.stable(),
                        scan.snapshotId(),
                        scan.mode());
            default -> request;
        };
    }

    private void acceptConnection() {
        acceptingProcess = node.findProcess();
        if (acceptingProcess != null) {
            node.addResetListener(() -> replies.sendAction(() -> listener.handleClose("connection reset", true)));
        } else if (!node.isPoweredOff()) {
            replies.sendAction(() -> listener.handleClose("connection refused", false));
        }
    }

    private void deliverRequest(Request original, Request request) {
        if (acceptingProcess != null) {
            acceptingProcess.runAction(protocol -> {
                environment.traceMessage(() -> node + " <- client@" + site.name() + " " + request);
                protocol.forwardRequest(target.getId(), request, reply -> sendReply(original, reply));
            });
        }
    }

    private void sendReply(Request request, Reply original) {
        environment.traceMessage(() -> node + " -> client@" + site.name() + " " + original);
        if (request instanceof Request.Write write && original instanceof Reply.Done) {
            cluster.notifyObservers(
                    observer -> splitItems(write).forEach(item -> observer.handleWriteAcknowledged(target, item)));
        } else if (original instanceof Reply.Failure failure) {
            environment.counters().incrementSum("reply", failure.code());
        }
        Reply filtered = cluster.getFilter().filterReply(target.getId(), request, original);
        if (filtered != null) {
            Reply reply = cluster.getProfile().usesCodecs() ? Codecs.copyReply(filtered) : filtered;
            replies.sendAction(() -> listener.handleReply(reply));
        }
    }

    /** One direction of the connection. */
    private final class Stream {
        private final Network.Link link;
        private boolean broken;

        Stream(Endpoint sender, Endpoint receiver) {
            link = cluster.getNetwork().openLink(sender, receiver);
        }

        void sendAction(Runnable onArrival) {
            broken = broken || !link.transmitMessage(this, onArrival);
        }
    }
}
