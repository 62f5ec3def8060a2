package io.causalkv.server.admission;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;

/** A limit on the number of open connections of one kind. Only the event loop of those connections may admit one. */
public final class ConnectionQuota {
    private final int maxCount;
    private final AtomicInteger count = new AtomicInteger();

    public ConnectionQuota(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Counts {@code channel} until it closes, or returns false if the quota is used up. */
    public boolean tryAdmit(Channel channel) {
        if (count.get() >= maxCount) {
            return false;
        }
        count.incrementAndGet();
        channel.closeFuture().addListener(_ -> count.decrementAndGet());
        return true;
    }

    public int getCount() {
        return count.get();
    }
}
