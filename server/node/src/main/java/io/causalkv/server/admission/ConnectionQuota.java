package io.causalkv.server.admission;

import io.netty.channel.Channel;

/** A limit on the number of open connections of one kind. Only the event loop of those connections may use it. */
public final class ConnectionQuota {
    private final int maxCount;
    private int count;

    public ConnectionQuota(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Counts {@code channel} until it closes, or returns false if the quota is used up. */
    public boolean tryAdmit(Channel channel) {
        if (count >= maxCount) {
            return false;
        }
        count++;
        channel.closeFuture().addListener(_ -> count--);
        return true;
    }

    public int getCount() {
        return count;
    }
}
