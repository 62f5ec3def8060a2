package io.causalkv.simulator.host;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.EngineHost;
import io.causalkv.client.model.Address;
import io.causalkv.core.map.Site;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.NodeAddress;
import java.util.random.RandomGenerator;

/** An application process: the production {@link ClientEngine} on the simulated network and clock. */
public final class SimulatedClient implements EngineHost {
    /** Gives each node the port {@code nodeId + 1}, by which a client finds it. */
    public static final AddressAllocator ADDRESSES = (nodeId, _, _) -> new NodeAddress("node", nodeId + 1, 0, 0, 0);

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final Site site;
    private final RandomGenerator random;
    private final long clockOffsetMicros;
    private final ClientEngine engine;

    /** Starts a client at {@code site}. Unless {@code config} has seeds, the client is given the current map. */
    public SimulatedClient(SimulatedCluster cluster, Site site, EngineConfig config) {
        this.cluster = cluster;
        this.site = site;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
        clockOffsetMicros = random.nextLong(1L << 44);
        engine = new ClientEngine(config.withSite(site.name()), this);
        if (config.seeds().isEmpty()) {
            engine.installMap(cluster.getMap());
        }
        environment.events().scheduleRepeating(ClientEngine.TICK_MICROS, engine::handleTick);
    }

    public ClientEngine getEngine() {
        return engine;
    }

    public Site getSite() {
        return site;
    }

    @Override
    public long getMonotonicMicros() {
        return environment.getNowMicros() + clockOffsetMicros;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Connection openConnection(Address address, ConnectionListener listener) {
        return new ClientConnection(cluster, site, cluster.getNode(address.port() - 1), listener);
    }
}
