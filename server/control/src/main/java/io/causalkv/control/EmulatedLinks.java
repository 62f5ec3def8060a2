package io.causalkv.control;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.NodeContext;
import io.causalkv.server.config.EmulationConfig;
import io.causalkv.server.emulation.EmulationRules;
import io.causalkv.server.emulation.EmulationRules.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Applies the partitions of the emulation rules to the control plane's traffic of {@code node}. Thread-safe. */
record EmulatedLinks(NodeContext node) {
    /** Returns whether either direction to {@code peerId} is dropped, since a request needs both. Reads the rules file. */
    boolean isPartitioned(int peerId) {
        EmulationConfig emulation = node.getConfig().emulation();
        ClusterMap map = node.getMap();
        int selfId = node.getConfig().nodeId();
        if (emulation == null || peerId == selfId || map.findNode(selfId) == null || map.findNode(peerId) == null) {
            return false;
        }
        try {
            EmulationRules rules = EmulationRules.readFile(emulation.rulesFile());
            Endpoint self = toEndpoint(map, selfId);
            Endpoint peer = toEndpoint(map, peerId);
            return rules.dropsTraffic(self, peer) || rules.dropsTraffic(peer, self);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Endpoint toEndpoint(ClusterMap map, int nodeId) {
        return new Endpoint(map.getSiteOf(nodeId).name(), map.getNode(nodeId).index());
    }
}
