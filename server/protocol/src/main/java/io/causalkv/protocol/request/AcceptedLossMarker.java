package io.causalkv.protocol.request;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.AcceptedLoss;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import java.util.List;

/** Sets {@link Reply#lossMicros}. The client compares it with the start of each session, so that a cached reply serves all of them. */
public final class AcceptedLossMarker {
    private AcceptedLossMarker() {}

    public static Reply markReply(DurableState state, Request request, Reply reply) {
        long lossMicros = 0;
        if (request instanceof Request.Get get && reply instanceof Reply.Value value) {
            Version version = value.version();
            lossMicros = findLossMicros(state, get.key().getLocator(), 1);
            lossMicros = version != null && version.timestamp() > lossMicros ? 0 : lossMicros;
        } else if (request instanceof Request.ShardRead read) {
            Replica replica = state.findReplicaByLocator(read.key().getLocator());
            List<AcceptedLoss> losses =
                    replica == null ? List.of() : replica.getLoss().acceptedLosses();
            lossMicros = losses.isEmpty() ? 0 : losses.getLast().timeMicros();
        } else if (request instanceof Request.Scan scan) {
            lossMicros = findPartitionLossMicros(state, scan.range().start());
        }
        return lossMicros == 0 ? reply : reply.withLossMicros(lossMicros);
    }

    /** Returns the time of the latest accepted loss in the partition of {@code key}, or 0. A lost write may have created any of its keys. */
    public static long findPartitionLossMicros(DurableState state, Key key) {
        return findLossMicros(state, Locator.toPartition(key.getLocator()), Locator.SORT_HASH_COUNT);
    }

    private static long findLossMicros(DurableState state, long firstLocator, int locatorCount) {
        Replica replica = state.findReplicaByLocator(firstLocator);
        if (replica == null || replica.getLoss().acceptedLosses().isEmpty()) {
            return 0;
        }
        long lossMicros = 0;
        for (int offset = 0; offset < locatorCount; offset++) {
            lossMicros = Math.max(lossMicros, replica.getLoss().findAcceptedLossMicros(firstLocator + offset));
        }
        return lossMicros;
    }
}
