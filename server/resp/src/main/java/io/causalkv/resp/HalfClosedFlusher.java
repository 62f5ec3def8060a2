package io.causalkv.resp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Registers a half-closed socket again before each flush. Netty 4.2 removes such a socket from epoll whenever it awaits
 * no event, and then fails the first write that must wait for the socket's buffer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
final class HalfClosedFlusher extends ChannelOutboundHandlerAdapter {
    private boolean flushScheduled;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // After this many writes Netty would stop awaiting the socket, and continue in a task that bypasses handlers.
        context.channel().config().setOption(ChannelOption.WRITE_SPIN_COUNT, Integer.MAX_VALUE);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (flushScheduled) {
            return;
        }
        flushScheduled = true;
        Channel channel = context.channel();
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                channel.eventLoop().register(channel).addListener(_ -> {
                    flushScheduled = false;
                    context.flush();
                });
            }
        });
    }
}
