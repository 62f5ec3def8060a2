package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.ClusterCreation;
import io.causalkv.protocol.node.LocalNode;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a context that no node can have issued. The requests of all ports pass it before any service sees them.
 *
 * <p>It cannot tell an invented dot from that of a write whose only copies are down. {@link
 * io.causalkv.protocol.outage.ContextCompactor} therefore limits what a dot can do to other sessions.
 */
public final class ContextValidator {
    private ContextValidator() {}

    /** Returns the refusal of {@code request}, or null if its context is valid or it has none. */
    public static @Nullable Reply validateRequest(LocalNode node, ClusterCreation creation, Request request) {
        Refusal refusal = request instanceof Request.WithContext checked
                ? validateContext(node, creation, checked.context())
                : null;
        return refusal == null ? null : refusal.toReply(request);
    }

    private static @Nullable Refusal validateContext(LocalNode node, ClusterCreation creation, Context context) {
        if (context.getCapCount() > Limits.MAX_CONTEXT_CAPS || context.getDotCount() > Limits.MAX_CONTEXT_DOTS) {
            return Refusal.of(
                    ErrorCode.TOKEN_INVALID,
                    "the token has " + context.getCapCount() + " caps and " + context.getDotCount()
                            + " dots; the limits are " + Limits.MAX_CONTEXT_CAPS + " and " + Limits.MAX_CONTEXT_DOTS);
        }
        if (creation.isPrecededBy(context)) {
            return Refusal.of(
                    ErrorCode.FOREIGN_CLUSTER,
                    "the token is from before this cluster was created, so its writes are not in it");
        }
        long aheadMicros =
                Math.max(context.getMaxPosition(), context.getProvenance().getMaxPosition())
                        - node.clock().getTimeMicros();
        if (aheadMicros > node.config().maxVersionAgeMicros() + node.config().maxClockAheadMicros()
                && node.clock().isEstablished()) {
            return Refusal.of(
                    ErrorCode.TOKEN_FROM_FUTURE,
                    "the token is " + aheadMicros / 1000 + " ms ahead of the cluster's time");
        }
        return null;
    }
}
