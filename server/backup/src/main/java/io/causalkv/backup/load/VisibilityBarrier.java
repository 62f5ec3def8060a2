package io.causalkv.backup.load;

import io.causalkv.backup.hold.ClusterHolds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** Runs {@link ClusterHolds#waitUntilWritesAreVisible} on its own thread, once for all callers that are waiting. */
final class VisibilityBarrier implements AutoCloseable {
    private final BlockingQueue<CompletableFuture<Void>> requests = new LinkedBlockingQueue<>();
    private final Thread thread;

    VisibilityBarrier(Supplier<ClusterHolds> connector) {
        thread = Thread.ofVirtual().name("visibility-barrier").start(() -> serveRequests(connector));
    }

    /** Returns a future that completes when every live node shows all writes from before this call. */
    CompletableFuture<Void> awaitVisibility() {
        var request = new CompletableFuture<Void>();
        requests.add(request);
        return request;
    }

    /** The futures that are still pending never complete. */
    @Override
    public void close() {
        thread.interrupt();
    }

    private void serveRequests(Supplier<ClusterHolds> connector) {
        try (ClusterHolds holds = connector.get()) {
            while (true) {
                var batch = new ArrayList<>(List.of(requests.take()));
                requests.drainTo(batch);
                try {
                    holds.waitUntilWritesAreVisible();
                    batch.forEach(request -> request.complete(null));
                } catch (IOException | RuntimeException e) {
                    batch.forEach(request -> request.completeExceptionally(e));
                }
            }
        } catch (InterruptedException _) {
            // The load has ended.
        }
    }
}
