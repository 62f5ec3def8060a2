package io.causalkv.backup.task;

import io.causalkv.backup.Futures;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.server.NodeContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls the protocol from the thread of a task. */
final class LoopCalls {
    private LoopCalls() {}

    /** Runs {@code action} on the event loop. The result is the value that it passes to its second argument, now or later. */
    static <T> CompletableFuture<T> startCall(NodeContext node, BiConsumer<ProtocolNode, Consumer<T>> action) {
        return composeCall(node, protocol -> {
            var result = new CompletableFuture<T>();
            action.accept(protocol, result::complete);
            return result;
        });
    }

    /** Runs {@code action} on the event loop. If it throws, only the result fails. */
    static <T> CompletableFuture<T> composeCall(NodeContext node, Function<ProtocolNode, CompletableFuture<T>> action) {
        return node.queryProtocol(protocol -> protocol).thenComposeAsync(action, node.getEventLoop());
    }

    static <T> T callProtocol(NodeContext node, BiConsumer<ProtocolNode, Consumer<T>> action) throws IOException {
        return Futures.waitForResult(startCall(node, action));
    }
}
