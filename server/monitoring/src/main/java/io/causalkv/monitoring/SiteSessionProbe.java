package io.causalkv.monitoring;

import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.server.NodeContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Requests the site's past as a Redis command without a token would, and reads or writes no key. */
record SiteSessionProbe(NodeContext node) {
    /** Covers a few round trips to a lease grantor at another site. */
    private static final long STATE_TIMEOUT_MILLIS = 1000;

    /** Returns the refusal that a command would get, after as long as it would wait. */
    CompletableFuture<Optional<Refusal>> findRefusal(Access access) {
        var result = new CompletableFuture<Optional<Refusal>>();
        node.getEventLoop().execute(() -> {
            SiteSession session = node.getSiteSession();
            session.awaitPast(
                    access, session.getNextReportNumber(), refusal -> result.complete(Optional.ofNullable(refusal)));
        });
        return result;
    }

    /** As {@link #findRefusal} for a write. The node then expects clients that move between sites. */
    CompletableFuture<Optional<Refusal>> runHealthCheck() {
        node.getEventLoop().execute(() -> node.getSiteSession().recordHealthCheck());
        return findRefusal(Access.WRITE);
    }

    CompletableFuture<SiteSessionState> fetchState() {
        CompletableFuture<Optional<Refusal>> read = findRefusal(Access.READ);
        CompletableFuture<Optional<Refusal>> write = findRefusal(Access.WRITE);
        return CompletableFuture.allOf(read, write)
                .completeOnTimeout(null, STATE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .thenApplyAsync(
                        _ -> {
                            if (write.isDone() && write.join().isEmpty()) {
                                return SiteSessionState.WRITABLE;
                            }
                            if (!read.isDone()) {
                                return SiteSessionState.WAITING;
                            }
                            return read.join().isEmpty() ? SiteSessionState.READ_ONLY : SiteSessionState.REFUSING;
                        },
                        node.getEventLoop());
    }
}
