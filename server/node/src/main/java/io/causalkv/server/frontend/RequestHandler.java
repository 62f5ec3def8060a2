package io.causalkv.server.frontend;

import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.security.Principal;
import java.util.function.Consumer;

/** Executes admitted requests. */
public interface RequestHandler {
    /** Passes exactly one reply to {@code onReply}, on the node's loop and possibly within the call. */
    void handleRequest(Request request, Principal principal, Consumer<Reply> onReply);
}
