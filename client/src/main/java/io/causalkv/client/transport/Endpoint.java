package io.causalkv.client.transport;

import io.causalkv.client.model.Address;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Request;

/**
 * An address, and the identity that a hello expects there. Any other node at the address refuses the connection.
 *
 * @param clusterId the expected cluster, or {@link #ANY_CLUSTER}
 * @param nodeId the expected node, or {@link Request.Hello#ANY_NODE}
 */
public record Endpoint(Address address, int clusterId, int nodeId) {
    public static final int ANY_CLUSTER = 0;

    public static Endpoint ofNode(int clusterId, Node node) {
        return new Endpoint(Address.of(node), clusterId, node.id());
    }

    public static Endpoint ofSeed(int clusterId, Address address) {
        return new Endpoint(address, clusterId, Request.Hello.ANY_NODE);
    }
}
