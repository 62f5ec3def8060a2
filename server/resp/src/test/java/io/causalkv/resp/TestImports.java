package io.causalkv.resp;

import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.time.Duration;
import java.util.function.Function;

/** Writes items as an import does. */
final class TestImports {
    private TestImports() {}

    static Function<Node, NodeConnection> createConnector(ClusterMap map) {
        return node -> NodeConnection.openConnection(
                Endpoint.ofNode(map.getClusterId(), node), null, "", "", Duration.ofSeconds(30));
    }

    static void importItem(NodeConnection origin, Key key, long timestamp) throws Exception {
        TestClusters.waitUntil(() -> origin.sendRequest(
                        id -> new Request.Write(id, key, new byte[] {'1'}, new Version(timestamp, 0), Context.EMPTY),
                        Reply.Done.class)
                .handle((_, failure) -> failure == null)
                .get());
    }
}
