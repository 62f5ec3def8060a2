package io.causalkv.topology;

import io.causalkv.core.map.Node;

/** Where a node listens. See {@link Node} for the ports. */
public record NodeAddress(String host, int port, int respPort, int httpPort, int controlPort) {
    /** The address of a node that is never started as a process: in a simulation or a placement report. */
    public static final NodeAddress NONE = new NodeAddress("", 0, 0, 0, 0);

    public Node toNode(int nodeId, int siteId, int index) {
        return new Node(nodeId, siteId, index, host, port, respPort, httpPort, controlPort);
    }
}
