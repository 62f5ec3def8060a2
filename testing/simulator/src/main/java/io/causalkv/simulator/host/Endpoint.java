package io.causalkv.simulator.host;

/** One end of a network link: a node, or the clients of a site if {@code nodeId} is {@link #NO_NODE}. */
public record Endpoint(int siteId, int nodeId) {
    public static final int NO_NODE = -1;

    public static Endpoint forClients(int siteId) {
        return new Endpoint(siteId, NO_NODE);
    }
}
