package io.causalkv.server;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.frontend.RequestHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The connected clients of wire version 2. Their multi-gets and caches do not match a partition dot, and so could show
 * half of an atomic batch. Feature level 5 therefore refuses them. Only the node's loop may use an instance.
 */
public final class OutdatedClients {
    static final String COMMAND = "outdated-clients";
    private static final String REFUSAL = "the cluster has feature level 5, which does not serve client wire version 2;"
            + " upgrade the client library or command line to the release of the nodes";

    private final Supplier<ClusterMap> mapSupplier;
    private final Map<Channel, String> descriptionsByChannel = new HashMap<>();

    OutdatedClients(Supplier<ClusterMap> mapSupplier) {
        this.mapSupplier = mapSupplier;
    }

    /** Returns a description of each such client of {@code node}. */
    public static List<String> fetchClients(AdminClient node) throws IOException {
        return Fields.decodeFully(
                Unpooled.wrappedBuffer(node.executeCommand(COMMAND, new byte[0])),
                input -> Fields.readList(input, Fields::readString));
    }

    /** Throws if the cluster no longer serves the client. Otherwise returns a handler that refuses it from then on. */
    RequestHandler admitClient(Channel channel, Request.Hello hello, RequestHandler handler) {
        if (FeatureLevels.hasLevel5(mapSupplier.get())) {
            throw new InvalidInputException(ErrorCode.UNSUPPORTED_VERSION, REFUSAL);
        }
        descriptionsByChannel.put(
                channel,
                "host=" + (channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "")
                        + (hello.site().isEmpty() ? "" : " site=" + hello.site())
                        + (hello.user().isEmpty() ? "" : " user=" + hello.user()));
        var _ = channel.closeFuture().addListener(_ -> descriptionsByChannel.remove(channel));
        return (request, principal, onReply) -> {
            if (FeatureLevels.hasLevel5(mapSupplier.get())
                    && !(request instanceof Request.Ping || request instanceof Request.FetchMap)) {
                onReply.accept(createRefusal(request));
            } else if (request instanceof Request.Get) {
                // The level can rise, and a batch arrive, while the get waits.
                handler.handleRequest(
                        request,
                        principal,
                        reply -> onReply.accept(
                                FeatureLevels.hasLevel5(mapSupplier.get()) ? createRefusal(request) : reply));
            } else {
                handler.handleRequest(request, principal, onReply);
            }
        };
    }

    /** Implements {@link #COMMAND}. */
    CompletableFuture<byte[]> listClients(byte[] payload) {
        ByteBuf output = Unpooled.buffer();
        Fields.writeList(
                output, descriptionsByChannel.values().stream().distinct().toList(), Fields::writeString);
        return CompletableFuture.completedFuture(ByteBufUtil.getBytes(output));
    }

    private static Reply createRefusal(Request request) {
        return new Reply.Failure(request.id(), ErrorCode.UNSUPPORTED_VERSION, REFUSAL);
    }
}
