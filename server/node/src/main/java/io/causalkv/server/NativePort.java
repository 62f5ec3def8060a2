package io.causalkv.server;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.core.wire.WireVersion;
import io.causalkv.server.admission.AdmissionControl;
import io.causalkv.server.admission.ConnectionAcceptor;
import io.causalkv.server.admission.ReadAllocator;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.emulation.Emulator;
import io.causalkv.server.frontend.ClientFrontend;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.FrameInput;
import io.causalkv.server.net.FrameOutput;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.net.SocketStream;
import io.causalkv.server.peer.DuplicateDetector;
import io.causalkv.server.peer.PeerHello;
import io.causalkv.server.security.NodeSecurity;
import io.causalkv.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, authenticates them by their first frame, and passes them on as clients or peers. */
final class NativePort implements ConnectionAcceptor.Port {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativePort.class);
    private static final int MAX_HELLO_BYTES = 4096;
    private static final int MAX_READ_BYTES = 256 << 10;
    private static final int MAX_READ_COUNT = 16;

    private final NodeRuntime runtime;
    private final NodeLoop loop;
    private final NodeSecurity security;
    private final ServerLimits limits;
    private final AdmissionControl admission;
    private final OutdatedClients outdatedClients;
    private final DuplicateDetector duplicateDetector = new DuplicateDetector();
    /** The connections that have not sent their first frame, oldest first. */
    private final Set<Handshake> handshakes = new LinkedHashSet<>();

    NativePort(NodeRuntime runtime, NodeLoop loop, NodeSecurity security, ServerLimits limits) {
        this.runtime = runtime;
        this.loop = loop;
        this.security = security;
        this.limits = limits;
        admission = runtime.getAdmission();
        outdatedClients = new OutdatedClients(runtime::getMap);
        runtime.getAdminCommands().registerCommand(OutdatedClients.COMMAND, outdatedClients::listClients);
    }

    @Override
    public @Nullable SslContext getSslContext() {
        return security.getNativeServerContext();
    }

    @Override
    public void configureChannel(Channel channel) {
        channel.config().setRecvByteBufAllocator(new ReadAllocator(admission.memory(), MAX_READ_BYTES, MAX_READ_COUNT));
    }

    @Override
    public void acceptChannel(Channel channel) {
        if (handshakes.size() >= admission.limits().handshakeCount()) {
            // Evicting the oldest keeps idle sockets from locking out peers and working clients.
            handshakes
                    .iterator()
                    .next()
                    .rejectConnection(ErrorCode.OVERLOADED, "too many connections are in their handshake");
        }
        var handshake = new Handshake(channel);
        channel.pipeline().addLast(handshake.socket);
        handshakes.add(handshake);
    }

    /** Reads the first frame without consuming it, so that it crosses an emulated link like the rest. */
    private final class Handshake implements ByteStream.Listener {
        private final Channel channel;
        private final SocketStream socket;
        private final FrameInput input = new FrameInput();
        private final ReadAllocator readAllocator;
        private final Future<?> timeout;
        private boolean finished;

        Handshake(Channel channel) {
            this.channel = channel;
            readAllocator = channel.config().getRecvByteBufAllocator();
            socket = new SocketStream(loop, channel, this);
            timeout = loop.schedule(
                    () -> rejectConnection(
                            ErrorCode.TIMEOUT,
                            String.format(Locale.ROOT, "no hello within %d ms", limits.stallTimeoutMillis())),
                    limits.stallTimeoutMillis(),
                    TimeUnit.MILLISECONDS);
        }

        @Override
        public void handleChunk(ByteBuf chunk) {
            if (finished) {
                chunk.release();
                return;
            }
            input.addChunk(chunk);
            try {
                if (input.hasFrame(MAX_HELLO_BYTES)) {
                    ByteBuf bytes = input.peekInput();
                    acceptFrame(bytes.slice(bytes.readerIndex() + Integer.BYTES, bytes.getInt(bytes.readerIndex())));
                }
            } catch (InvalidInputException e) {
                rejectConnection(e.getCode(), String.valueOf(e.getMessage()));
            }
        }

        @Override
        public void handleClose() {
            finished = true;
            timeout.cancel(false);
            handshakes.remove(this);
            input.clear();
        }

        private void acceptFrame(ByteBuf frame) {
            if (frame.isReadable() && frame.getUnsignedByte(0) == PeerHello.TYPE) {
                acceptPeer(Fields.decodeFully(frame, PeerHello::readHello));
            } else if (Fields.decodeFully(frame, RequestCodec::readRequest) instanceof Request.Hello hello) {
                acceptClient(hello);
            } else {
                throw Fields.createMalformed("the first request of a connection must be Hello");
            }
        }

        private void acceptPeer(PeerHello hello) {
            if (!security.isNode(channel)) {
                throw new InvalidInputException(ErrorCode.UNAUTHENTICATED, "a peer must present a node certificate");
            }
            runtime.getPeers().checkHello(hello);
            SocketAddress otherAddress = duplicateDetector.recordConnection(
                    hello.senderId(), hello.incarnation(), channel.remoteAddress(), loop.getNanos());
            if (otherAddress != null) {
                LOGGER.error(
                        "event=duplicate_node_id peer={} addresses={},{} detail=\"two processes run as this peer; stop the one that is not at {}\"",
                        hello.senderId(),
                        channel.remoteAddress(),
                        otherAddress,
                        hello.host());
            }
            readAllocator.exemptFromAccount();
            Emulator emulator = runtime.getEmulator();
            ByteStream stream =
                    emulator == null ? socket : emulator.wrapPeerStream(socket, runtime.getMap(), hello.senderId());
            passStream(stream, runtime.getPeers().acceptConnection(hello, stream));
        }

        private void acceptClient(Request.Hello hello) {
            WireVersion wireVersion = WireVersion.fromNumber(hello.wireVersion());
            Principal principal = hello.user().isEmpty() && security.isNode(channel)
                    ? Principal.UNRESTRICTED
                    : security.authenticate(hello.user(), hello.password());
            ClusterMap map = runtime.getMap();
            if (hello.clusterId() != 0 && hello.clusterId() != map.getClusterId()) {
                throw new InvalidInputException(
                        ErrorCode.FOREIGN_CLUSTER,
                        String.format(
                                Locale.ROOT,
                                "this node is in cluster %d, not %d",
                                map.getClusterId(),
                                hello.clusterId()));
            }
            int nodeId = runtime.getPeers().getNodeId();
            if (!hello.forwarded() && hello.nodeId() != Request.Hello.ANY_NODE && hello.nodeId() != nodeId) {
                throw new InvalidInputException(
                        ErrorCode.UNREACHABLE, "this is node " + nodeId + ", not " + hello.nodeId());
            }
            ClientFrontend frontend = runtime.getFrontend();
            if (hello.forwarded()) {
                frontend = frontend.withHandler(runtime.createForwardingHandler(hello.nodeId()));
            } else if (wireVersion == WireVersion.V2) {
                frontend = frontend.withHandler(outdatedClients.admitClient(channel, hello, frontend.handler()));
            }
            boolean reserved = hello.administrative()
                    && principal.isClusterAdmin()
                    && admission.administrativeConnections().tryAdmit(channel);
            if (!reserved && !admission.clientConnections().tryAdmit(channel)) {
                throw new InvalidInputException(
                        ErrorCode.OVERLOADED,
                        String.format(
                                Locale.ROOT,
                                "the node has its maximum of %d clients",
                                admission.limits().clientConnectionCount()));
            }

            Emulator emulator = runtime.getEmulator();
            ByteStream stream = emulator == null ? socket : emulator.wrapClientStream(socket, map, hello.site());
            Site site = map.findSite(hello.site());
            Node self = map.findNode(nodeId);
            long roundTripMicros =
                    site == null || self == null ? 0 : site.roundTripMicros().get(self.siteId());
            passStream(stream, frontend.acceptConnection(stream, principal, wireVersion, roundTripMicros));
        }

        private void passStream(ByteStream stream, ByteStream.Listener listener) {
            ByteBuf received = input.takeInput();
            handleClose();
            stream.setListener(listener);
            socket.deliverChunk(received);
        }

        private void rejectConnection(ErrorCode code, String message) {
            handleClose();
            runtime.getMetrics().addCount(Counter.REJECTED_CONNECTIONS, 1);
            runtime.getMetrics().countRefusal(code);
            LOGGER.debug("event=connection_rejected remote={} cause={}", channel.remoteAddress(), code);
            var output = new FrameOutput(loop, socket);
            output.writeFrame(ReplyCodec::writeReply, new Reply.Failure(0, code, message));
            output.closeStream();
        }
    }
}
