package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.merge.ShardMerge;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.Testbed;
import io.causalkv.simulator.host.HostProfile;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.WriteRecord;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.SimulatedOperator;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.scenario.WorkloadProfile;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Six independent sites, 40 ms apart, with one node each; a node's id is that of its site. Shard 0 is on nodes 0, 1 and
 * 2, shard 1 on nodes 1, 3 and 4, and node 5 has no replica. The oracle checks every operation of a session.
 */
public final class ScriptedCluster {
    public static final ClusterMap MAP = createMap(List.of(List.of(0, 1, 2), List.of(1, 3, 4)));
    public static final List<Key> KEYS = IntStream.range(0, 120)
            .mapToObj(number -> Key.of("k", "p" + number))
            .toList();

    /** The keys of one partition, in order. */
    public static final List<Key> PARTITION_KEYS = IntStream.range(10, 40)
            .mapToObj(number -> Key.of("k", "hash").withSortKey(new byte[] {(byte) number}))
            .toList();

    private static final int SITE_COUNT = 6;
    private static final int ROUND_TRIP_MICROS = 40_000;

    public final Testbed testbed;
    private int sessionCount;

    private ScriptedCluster(ClusterMap map, ProtocolConfig config, HostProfile profile, List<Key> keys) {
        testbed = Testbed.startCluster(new Environment(1, Trace.NONE), map, config, profile, keys);
        testbed.awaitRecovery();
    }

    public static ScriptedCluster startCluster() {
        return startCluster(MAP, ProtocolConfig.DEFAULT);
    }

    public static ScriptedCluster startCluster(ClusterMap map, ProtocolConfig config) {
        return startCluster(
                map,
                config,
                Stream.concat(KEYS.stream(), PARTITION_KEYS.stream()).toList());
    }

    /** Starts a cluster whose operations use only {@code keys}. */
    public static ScriptedCluster startCluster(ClusterMap map, ProtocolConfig config, List<Key> keys) {
        return new ScriptedCluster(map, config, HostProfile.DEFAULT, keys);
    }

    /** Starts a cluster whose nodes copy ranges in pieces, and as files. */
    public static ScriptedCluster startWithLargeStores(ClusterMap map, ProtocolConfig config, List<Key> keys) {
        return new ScriptedCluster(map, config, HostProfile.DEFAULT.withLargeStore(), keys);
    }

    /** Starts a cluster whose versions expire before the failure timeout. */
    public static ScriptedCluster startWithShortVersionAge(ClusterMap map, int featureLevel) {
        return startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)),
                createConfig(600 * MILLISECOND, 256 << 10, 16));
    }

    public static ClusterMap createMap(List<List<Integer>> replicaSets) {
        return createMap(replicaSets, 1);
    }

    /** Further nodes take the following ids, site by site in turn. */
    public static ClusterMap createMap(List<List<Integer>> replicaSets, int nodesPerSite) {
        return createMap(replicaSets, nodesPerSite, ROUND_TRIP_MICROS);
    }

    public static ClusterMap createMap(List<List<Integer>> replicaSets, int nodesPerSite, int roundTripMicros) {
        List<Site> sites = new ArrayList<>();
        List<Node> nodes = new ArrayList<>();
        for (int id = 0; id < SITE_COUNT; id++) {
            var roundTrips = new ArrayList<>(Collections.nCopies(SITE_COUNT, roundTripMicros));
            roundTrips.set(id, 0);
            sites.add(new Site(id, "site" + id, "region", List.of(), roundTrips));
        }
        for (int id = 0; id < SITE_COUNT * nodesPerSite; id++) {
            nodes.add(SimulatedClient.ADDRESSES
                    .allocateAddress(id, sites.get(id % SITE_COUNT), id / SITE_COUNT)
                    .toNode(id, id % SITE_COUNT, id / SITE_COUNT));
        }
        List<Shard> shards = IntStream.range(0, replicaSets.size())
                .mapToObj(id -> new Shard(
                        id,
                        Shard.NO_PARENT,
                        0,
                        replicaSets.get(id).stream().map(Member::createFounder).toList()))
                .toList();
        return MapGenerator.assembleMap(
                new Topology("scripted", sites, List.of(new Keyspace("", 3, List.of()))), nodes, shards);
    }

    /** Returns {@code map} with each site in the failure group that {@code groupNames} has at its id. */
    public static ClusterMap groupSites(ClusterMap map, String... groupNames) {
        List<Site> sites = map.getSites().stream()
                .map(site -> new Site(
                        site.id(), site.name(), site.region(), List.of(groupNames[site.id()]), site.roundTripMicros()))
                .toList();
        return MapGenerator.assembleMap(
                new Topology("grouped", sites, map.getKeyspaces()), map.getNodes(), map.getShards());
    }

    /** Returns the successor of {@code map}, which has two shards, in which shard 2 has half of the keys of shard 0. */
    public static ClusterMap splitFirstShard(ClusterMap map) {
        Shard parent = map.getShards().getFirst();
        List<Shard> shards = List.of(
                new Shard(0, Shard.NO_PARENT, 1, parent.members()),
                map.getShards().getLast(),
                new Shard(2, 0, 1, parent.members()));
        List<Ring.Slice> slices = List.of(
                new Ring.Slice(0, 0),
                new Ring.Slice(Locator.PARTITION_HASH_COUNT / 4, 2),
                new Ring.Slice(Locator.PARTITION_HASH_COUNT / 2, 1));
        List<Ring> rings = map.getRings().stream()
                .map(ring -> new Ring(ring.keyspaceTag(), ring.homeTag(), slices))
                .toList();
        return map.createSuccessor(map.getSites(), map.getNodes(), map.getKeyspaces(), shards, rings);
    }

    public static ProtocolConfig createConfig(
            long maxVersionAgeMicros, int transferChunkBytes, int transferWindowChunks) {
        ProtocolConfig defaults = ProtocolConfig.DEFAULT;
        return new ProtocolConfig(
                defaults.tickMicros(),
                defaults.failureTimeoutMicros(),
                maxVersionAgeMicros,
                defaults.maxClockAheadMicros(),
                defaults.readWaitMicros(),
                defaults.maxUnsettledBytes(),
                defaults.maxPendingReads(),
                defaults.shortContextDots(),
                defaults.overflowContextDots(),
                transferChunkBytes,
                transferWindowChunks);
    }

    /** Returns the keys that {@link #MAP} assigns to a shard. */
    public static List<Key> getKeys(int shardId) {
        return KEYS.stream()
                .filter(key -> MAP.getShards().get(shardId).equals(MAP.findShard(key.getLocator())))
                .toList();
    }

    public SimulatedCluster getCluster() {
        return testbed.cluster();
    }

    public SimulatedNode getNode(int nodeId) {
        return getCluster().getNode(nodeId);
    }

    public NodeDiagnostics getDiagnostics(int nodeId) {
        return getNode(nodeId).getProtocol().getDiagnostics();
    }

    /** Returns {@code context} with the stamp of the replies of {@code nodeId}. */
    public Context stampContext(int nodeId, Context context) {
        return context.withProvenance(getNode(nodeId)
                .getProtocol()
                .findCoveringFrontier(Context.EMPTY, 1)
                .getProvenance());
    }

    public long getCount(String counterName) {
        return testbed.environment().counters().getSum(counterName);
    }

    /** Returns by how much the node's frontier trails the true time. */
    public long getFrontierLagMicros(int nodeId) {
        return getCluster().getTrueTimeMicros()
                - getDiagnostics(nodeId).frontier().getTimestamp();
    }

    public void runFor(long durationMicros) {
        testbed.environment().events().runFor(durationMicros);
    }

    public void runUntil(BooleanSupplier condition, long timeoutMicros) {
        assertThat(testbed.environment().events().runUntil(condition, MILLISECOND, timeoutMicros))
                .as("the condition holds within timeoutMicros=%d", timeoutMicros)
                .isTrue();
    }

    /** Begins a fault now. */
    public void injectFault(Fault.Action action, long durationMicros, int... nodeIds) {
        testbed.faults().scheduleFault(new Fault(action, Scope.ofNodes(nodeIds), 0, durationMicros));
        runFor(0);
    }

    /** Separates one node from some others: it neither reaches them directly nor through a relay. */
    public void cutLinks(long durationMicros, int nodeId, int... peerIds) {
        injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.BOTH)
                        .restrictToType(PeerMessage.RouteEnvelope.class),
                durationMicros,
                nodeId);
        cutDirectLinks(durationMicros, nodeId, peerIds);
    }

    /** Drops all messages on the links between one node and some others, but not those of clients. */
    public void cutDirectLinks(long durationMicros, int nodeId, int... peerIds) {
        injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(peerIds), Fault.Direction.BOTH), durationMicros, nodeId);
    }

    /** Resubmitting an expired version needs a peer's status, so this drops those between the nodes. */
    public void preventResubmissions(long durationMicros, int nodeId, int peerId) {

        injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(peerId), Fault.Direction.BOTH)
                        .restrictToType(PeerMessage.Status.class),
                durationMicros,
                nodeId);
    }

    /** Commits a map that adds {@code member} to shard 0 or replaces its entry there, and tells one node. */
    public void changeMember(Member member, int informedNodeId) {
        ClusterMap map = getCluster().getMap();
        var membersByNodeId = new LinkedHashMap<Integer, Member>();
        map.getShards().getFirst().members().forEach(old -> membersByNodeId.put(old.nodeId(), old));
        membersByNodeId.put(member.nodeId(), member);
        var shards = new ArrayList<>(map.getShards());
        shards.set(0, new Shard(0, Shard.NO_PARENT, 0, List.copyOf(membersByNodeId.values())));
        ClusterMap next =
                map.createSuccessor(map.getSites(), map.getNodes(), map.getKeyspaces(), shards, map.getRings());
        getCluster().commitMap(next);
        getNode(informedNodeId).runAction(protocol -> protocol.installMap(next));
    }

    /** Runs {@code accept-loss} to its end, with {@code sourceIds} as further sources. */
    public ShardMerge acceptLoss(int shardId, int... sourceIds) {
        CompletableFuture<ShardMerge> result = startAcceptance(shardId, sourceIds);
        runUntil(result::isDone, 90 * SECOND);
        return result.join();
    }

    public CompletableFuture<ShardMerge> startAcceptance(int shardId, int... sourceIds) {
        return new SimulatedOperator(getCluster())
                .startMerge(
                        shardId, IntStream.of(sourceIds).mapToObj(this::getNode).toList(), (_, _) -> true);
    }

    /** Waits for the recovery and the convergence of the cluster, whose faults must have ended. */
    public void awaitConvergence() {
        testbed.awaitRecovery();
        testbed.awaitConvergence(Testbed.CONVERGENCE_MICROS);
    }

    /** Starts users at all sites, of whose operations half are writes. */
    public Workload startWorkload(List<Key> keys, int userCount) {
        return new Workload(
                getCluster(),
                testbed.ledger(),
                OperationListener.NONE,
                new WorkloadProfile(keys, userCount, 100, 50 * MILLISECOND, 0.5, 0.1, 0.1, 2 * SECOND, true),
                CacheMode.HOT_KEYS);
    }

    /** Opens a session whose client stays at one site. */
    public Session openSession(int siteId) {
        return openSession(startClient(siteId));
    }

    public Session openSession(SimulatedClient client) {
        return new Session(new CheckedSession(
                "s" + sessionCount++, getCluster(), testbed.ledger(), OperationListener.NONE, client));
    }

    /** Sends a request straight to a node, and returns its reply. */
    public Reply sendRequest(int nodeId, Request request) {
        var replies = new ArrayList<Reply>();
        getNode(nodeId).runAction(protocol -> protocol.handleRequest(request, replies::add));
        runUntil(() -> !replies.isEmpty(), 5 * SECOND);
        return replies.getFirst();
    }

    public Reply sendGet(int nodeId, Key key, Context context, Request.ReadMode mode) {
        return sendRequest(nodeId, new Request.Get(0, key, context, mode, true));
    }

    /** Registers a write with no dependency and a given version, and returns a request for it. */
    public Request.Write createWrite(Key key, boolean isDelete, Version version) {
        var past = testbed.ledger().createEmptyPast();
        WriteRecord write = isDelete
                ? testbed.ledger().beginDelete(past, key)
                : testbed.ledger().beginPut(past, key, 0);
        var request = new Request.Write(0, key, write.getValue(), version, Context.EMPTY);
        testbed.ledger().handleWriteSent(request);
        return request;
    }

    public Request.Write createPut(Key key) {
        return createWrite(key, false, new Version(getCluster().getTrueTimeMicros(), 0));
    }

    public Request.Write createPut(Key key, int valueBytes) {
        var ledger = testbed.ledger();
        byte[] value =
                ledger.beginPut(ledger.createEmptyPast(), key, valueBytes).getValue();
        var request = new Request.Write(0, key, value, new Version(getCluster().getTrueTimeMicros(), 0), Context.EMPTY);
        ledger.handleWriteSent(request);
        return request;
    }

    private SimulatedClient startClient(int siteId) {
        return new SimulatedClient(
                getCluster(), MAP.getSites().get(siteId), EngineConfig.DEFAULT.withRebindEnabled(false));
    }

    /** A session whose methods run the simulation until their operation ends. */
    public final class Session {
        public final CheckedSession checked;

        private Session(CheckedSession checked) {
            this.checked = checked;
        }

        public void moveToSite(int siteId) {
            checked.moveToClient(startClient(siteId));
        }

        public Version putValue(Key key) {
            return awaitSuccess(callback -> checked.putValue(key, 0, callback));
        }

        public Version deleteValue(Key key) {
            return awaitSuccess(callback -> checked.deleteValue(key, callback));
        }

        public ReadResult getValue(Key key) {
            return awaitSuccess(callback -> checked.getValue(key, callback));
        }

        public List<ReadResult> getValues(List<Key> keys) {
            return awaitSuccess(callback -> checked.getValues(keys, callback));
        }

        /** Performs a get that must fail. */
        public Failure getRefusal(Key key) {
            var failures = new ArrayList<Failure>();
            checked.getValue(
                    key,
                    Callback.of(
                            result -> assertThat(result).as("a refused read").isNull(), failures::add));
            runUntil(() -> !failures.isEmpty(), 2 * EngineConfig.DEFAULT.timeoutMicros());
            return failures.getFirst();
        }

        /** Performs a put that must fail. */
        public Failure getPutRefusal(Key key) {
            var failures = new ArrayList<Failure>();
            checked.putValue(
                    key,
                    0,
                    Callback.of(
                            version -> assertThat(version).as("a refused put").isNull(), failures::add));
            runUntil(() -> !failures.isEmpty(), 2 * EngineConfig.DEFAULT.timeoutMicros());
            return failures.getFirst();
        }

        private <T> T awaitSuccess(Consumer<Callback<T>> operation) {
            var results = new ArrayList<T>();
            operation.accept(
                    Callback.of(results::add, failure -> assertThat(failure).isNull()));
            runUntil(() -> !results.isEmpty(), 2 * EngineConfig.DEFAULT.timeoutMicros());
            return results.getFirst();
        }
    }
}
