package io.causalkv.client.engine;

import io.causalkv.client.model.Address;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a node through another one, its <em>gateway</em>, while the direct link fails. It also probes that link. See
 * journal/request-forwarding.md.
 */
final class GatewayConnection implements Connection {
    private static final long PROBE_INTERVAL_MICROS = 2_000_000;

    private final EngineHost host;
    private final Node target;
    private final Request.Hello directHello;
    private final Connection connection;
    private @Nullable Connection probe;
    private long nextProbeMicros = Long.MIN_VALUE;
    private boolean isDirectLinkUp;

    GatewayConnection(
            EngineHost host, Node gateway, Node target, Request.Hello directHello, ConnectionListener listener) {
        this.host = host;
        this.target = target;
        this.directHello = directHello;
        connection = host.openGatewayConnection(Address.of(gateway), listener);
    }

    @Override
    public void sendRequest(Request request) {
        connection.sendRequest(request);
    }

    @Override
    public void sendBulkRequest(Request request) {
        connection.sendBulkRequest(request);
    }

    @Override
    public boolean tryWithdrawRequest(long id) {
        return connection.tryWithdrawRequest(id);
    }

    @Override
    public void close() {
        connection.close();
        closeProbe();
    }

    /** Starts a probe if one is due, and returns whether the target has answered the last one. */
    boolean probeDirectLink(long nowMicros) {
        if (nowMicros >= nextProbeMicros) {
            closeProbe();
            isDirectLinkUp = false;
            nextProbeMicros = nowMicros + PROBE_INTERVAL_MICROS;
            probe = host.openConnection(Address.of(target), new ProbeListener());
            probe.sendRequest(directHello);
        }
        return isDirectLinkUp;
    }

    private void closeProbe() {
        if (probe != null) {
            probe.close();
            probe = null;
        }
    }

    private final class ProbeListener implements ConnectionListener {
        @Override
        public void handleReply(Reply reply) {
            isDirectLinkUp |= reply instanceof Reply.NodeState;
        }

        @Override
        public int selectAddress(int addressCount) {
            return host.getRandom().nextInt(addressCount);
        }

        @Override
        public void handleClose(String reason, boolean wasEstablished) {}
    }
}
