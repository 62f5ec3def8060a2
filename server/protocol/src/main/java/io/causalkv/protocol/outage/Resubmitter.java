package io.causalkv.protocol.outage;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.message.Entry;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.request.WriteService;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the undecided entries of a capped origin again, as ordinary retries with the same version, because the origin
 * may have acknowledged some of them. Each version is resubmitted until one attempt commits.
 */
public final class Resubmitter {
    private static final int MAX_ATTEMPTS_PER_PASS = 2048;
    private static final long FINISHED = Long.MAX_VALUE;

    private final LocalNode node;
    private final FrontierTracker tracker;
    private final WriteService writes;
    private Map<Version, Long> retryAtMicros = new HashMap<>();

    public Resubmitter(LocalNode node, FrontierTracker tracker, WriteService writes) {
        this.node = node;
        this.tracker = tracker;
        this.writes = writes;
    }

    public void resubmitWrites() {
        Map<Version, Long> previous = retryAtMicros;
        retryAtMicros = new HashMap<>();
        var dueEntries = new ArrayList<Entry.Write>();
        for (Entry.Write entry : listUndecidedWrites()) {
            long dueMicros = previous.getOrDefault(entry.version(), 0L);
            boolean isDue = dueMicros <= node.getMonotonicMicros() && dueEntries.size() < MAX_ATTEMPTS_PER_PASS;
            long nextMicros = isDue ? node.getMonotonicMicros() + 2 * node.getTimeoutMicros() : dueMicros;
            if (retryAtMicros.putIfAbsent(entry.version(), nextMicros) == null && isDue) {
                dueEntries.add(entry);
            }
        }
        for (Entry.Write entry : dueEntries) {
            writes.handleResubmission(entry, reply -> {
                if (!(reply instanceof Reply.Failure failure) || failure.code() == ErrorCode.VERSION_EXPIRED) {
                    retryAtMicros.replace(entry.version(), FINISHED);
                } else {
                    retryAtMicros.replace(entry.version(), node.getMonotonicMicros() + node.getTimeoutMicros() / 4);
                }
            });
        }
    }

    private List<Entry.Write> listUndecidedWrites() {
        Context frontier = node.state().getFrontier();
        var entries = new ArrayList<Entry.Write>();
        for (Replica replica : node.state().getReplicas()) {
            for (OriginStream stream : replica.getStreams()) {
                int origin = stream.getOrigin();
                if (origin == node.id()
                        || !frontier.hasCap(origin)
                        || tracker.getLiveNodes().contains(origin)
                        // The decision follows. A retry would only stall this node's stream in the same way.
                        || node.host().network().hasSlowMessage(origin, Lane.REPLICATION)) {
                    continue;
                }
                UnsettledWrite write = stream.findNextWrite(stream.getComplete());
                for (;
                        write != null && write.getPosition() <= frontier.getTimestamp();
                        write = stream.findNextWrite(write.getPosition())) {
                    if (!write.isCommitted()) {
                        entries.add(write.getEntry());
                    }
                }
            }
        }
        return entries;
    }
}
