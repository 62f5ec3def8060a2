package io.causalkv.control;

import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;

/** Adds a limit on connections and a {@link RaftReceiverCheck} to the gRPC server of the member {@code selfId}. */
record RaftPort(RaftPeerId selfId, IntPredicate isPartitioned) implements GrpcServices.Customizer {
    /** Each of the other voters opens two connections. */
    static final int MAX_CONNECTION_COUNT = 32;

    @Override
    public NettyServerBuilder customize(NettyServerBuilder builder, EnumSet<GrpcServices.Type> types) {
        return builder.channelFactory(RaftPort::createChannel).intercept(new RaftReceiverCheck(selfId, isPartitioned));
    }

    /** Uses the transport that Ratis selects for its event loops. */
    private static ServerChannel createChannel() {
        ServerChannel channel = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        channel.pipeline().addLast(new ConnectionLimit());
        return channel;
    }

    /** Closes the oldest connection at the limit, so that idle sockets cannot exclude a voter, which reconnects. */
    private static final class ConnectionLimit extends ChannelInboundHandlerAdapter {
        private final SequencedSet<Channel> connections = new LinkedHashSet<>();

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            connections.removeIf(connection -> !connection.isOpen());
            if (connections.size() >= MAX_CONNECTION_COUNT) {
                var _ = connections.removeFirst().close();
            }
            connections.add((Channel) accepted);
            context.fireChannelRead(accepted);
        }
    }
}
