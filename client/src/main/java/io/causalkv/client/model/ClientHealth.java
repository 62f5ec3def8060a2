package io.causalkv.client.model;

/**
 * The result of a client's health check.
 *
 * @param ready whether an available site answered during the check. Keys whose replicas are down may still be refused
 * @param boundSite the site that the client is bound to, or empty if the client is closed
 * @param liveNodeCount the nodes that the cluster reports as live, or 0 unless {@code ready}
 * @param nodeCount the nodes in the cluster map
 * @param detail the cause, for a log or the body of a readiness probe
 */
public record ClientHealth(boolean ready, String boundSite, int liveNodeCount, int nodeCount, String detail) {
    public static ClientHealth createFailed(Failure cause) {
        return new ClientHealth(false, "", 0, 0, cause.message());
    }
}
