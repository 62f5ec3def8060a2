package io.causalkv.server;

import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.server.admin.AdminCommand;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.server.admission.AdmissionControl;
import io.causalkv.server.admission.ConnectionAcceptor;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.security.NodeSecurity;
import io.causalkv.server.security.TokenAuthority;
import io.causalkv.storage.store.CachedStore;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** What a {@link NodeService} may use of its node. Methods are thread-safe unless they say otherwise. */
public interface NodeContext {
    NodeConfig getConfig();

    /** Returns the newest durable cluster map. */
    ClusterMap getMap();

    /** Adopts {@code map} if it is newer, and spreads it to the other nodes. */
    void installMap(ClusterMap map);

    /** Returns the loop that runs the protocol. Nothing may block it. */
    EventLoop getEventLoop();

    /**
     * Handles a request other than {@link Request.Admin}, with no check of access rights. Call it on the event loop,
     * where {@code onReply} runs too, possibly within the call.
     */
    void handleRequest(Request request, Consumer<Reply> onReply);

    /**
     * Runs {@code query} on the event loop. It must not feed the protocol events. If it throws, only the result fails.
     */
    <T> CompletableFuture<T> queryProtocol(Function<ProtocolNode, T> query);

    /**
     * Returns the session of the clients without a token. Call it on the event loop, and again for each use: it reads the
     * time by which the session judges its lease.
     */
    SiteSession getSiteSession();

    /** Returns for how much longer a node that is stopping may finish requests. It is zero unless the node has drained. */
    Duration getRemainingDrainTime();

    /** Returns the store. Use it on the event loop, unless a method is thread-safe. */
    CachedStore getStore();

    NodeSecurity getSecurity();

    TokenAuthority getTokenAuthority();

    ConnectionAcceptor getAcceptor();

    /** Returns the limits that a service must apply to its clients. Use them on the event loop. */
    AdmissionControl getAdmission();

    /** Starts to connect to the native port of {@code node}, with the rights of a node. */
    default NodeConnection connectToNode(Node node, Duration timeout) {
        return NodeConnection.openConnection(
                Endpoint.ofNode(getMap().getClusterId(), node), getSecurity().getNodeClientContext(), "", "", timeout);
    }

    /** Returns the nodes from which peer messages have arrived within the last two failure timeouts. */
    CompletableFuture<NodeSet> fetchHeardNodes();

    CompletableFuture<NodeStatus> fetchStatus();

    /** {@code exporter} adds its values to the metrics of each status. It does not run on the event loop. */
    void registerMetrics(Consumer<Map<String, Long>> exporter);

    /** Returns whether the log had no map at the start, as on an empty disk. */
    boolean hasStartedWithoutMap();

    /** While {@code check} returns false the node serves requests, but is not reported as ready. It must not block. */
    void registerReadinessCheck(BooleanSupplier check);

    boolean passesReadinessChecks();

    void registerAdminCommand(String name, AdminCommand command);

    /** Runs a command that any service of this node has registered. The result fails if there is none of that name. */
    CompletableFuture<byte[]> runAdminCommand(String name, byte[] payload);
}
