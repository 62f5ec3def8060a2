package io.causalkv.server.frontend;

import io.causalkv.core.Key;
import io.causalkv.core.wire.WireVersion;
import io.causalkv.server.admission.AdmissionControl;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.security.Principal;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the connections of native clients share.
 *
 * @param rowPrefetcher receives the keys of gets shortly before {@code handler} receives the requests
 */
public record ClientFrontend(
        NodeLoop loop,
        AdmissionControl admission,
        ServerMetrics metrics,
        RequestHandler handler,
        Consumer<List<Key>> rowPrefetcher) {

    public ClientFrontend withHandler(RequestHandler newHandler) {
        return new ClientFrontend(loop, admission, metrics, newHandler, rowPrefetcher);
    }

    /** Returns the listener for the stream of an authenticated client, whose site is {@code roundTripMicros} away. */
    public ByteStream.Listener acceptConnection(
            ByteStream stream, Principal principal, WireVersion wireVersion, long roundTripMicros) {
        return new ClientConnection(this, stream, principal, wireVersion, roundTripMicros);
    }
}
