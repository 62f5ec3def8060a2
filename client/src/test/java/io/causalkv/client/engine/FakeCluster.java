package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Address;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.ChunkedMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Four sites on a line, 40 ms apart, with one node each and a simulated clock. Nodes 0 to 2 hold the only shard. All
 * nodes share one table of values, because these tests concern what the client sends and when.
 */
final class FakeCluster implements EngineHost {
    static final int CLUSTER_ID = 7;
    static final long START_TIME_MICROS = 1_700_000_000_000_000L;
    static final long FRONTIER_LAG_MICROS = 300_000;

    enum Mode {
        UP,
        SILENT,
        STOPPED
    }

    record Received(int nodeId, String site, Request request) {}

    /** The behavior of one node. */
    static final class FakeNode {
        Mode mode = Mode.UP;
        /** The state of the client's direct link to the node. It does not affect forwarded requests. */
        Mode linkMode = Mode.UP;

        boolean available = true;
        boolean refusesBulkSocket;
        /** Whether bulk requests stay in the client's queue, as behind a slow link. */
        boolean blocksBulkSocket;
        /** Whether data requests are answered within the call that sends them, as by the node of a Redis port. */
        boolean inProcess;

        /** Whether pings and requests for the map are answered within the call too. */
        boolean answersControlInProcess;

        long serviceMicros;
        long busyUntilMicros;
        /** The queueing delay above which the node sheds requests. */
        long maxQueueMicros = Long.MAX_VALUE;
        /** A delay of every reply that does not depend on the load. */
        long extraDelayMicros;
        /** Returns a reply that replaces the usual one, or null. */
        Function<Request, @Nullable Reply> interceptor = request -> null;
    }

    private record Event(long dueMicros, long sequence, Runnable action) {}

    final List<FakeNode> nodes = Stream.generate(FakeNode::new).limit(43).toList();
    final List<Received> received = new ArrayList<>();
    final Set<Long> unsentRequestIds = new HashSet<>();
    ClusterMap map = createMap(0, 0, 1, 2);
    boolean isInsideNode;
    NodeSet liveNodes = NodeSet.of(0, 1, 2, 3);
    int connectionCount;

    /** The node of each connection that the client has not closed. */
    final List<Integer> openConnections = new ArrayList<>();

    boolean siteIndependent;
    boolean ticksPaused;

    /** By how much the cluster's time has stepped forward. */
    long timeStepMicros;

    /** Returns the nodes at the IP addresses of a host name and port. */
    Function<Address, List<Integer>> resolver = address -> List.of(address.port() - 1);

    /** The site whose clients reach only their own node, or empty. */
    String cutOffSite = "";

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueMicros).thenComparingLong(Event::sequence));
    private final Map<Key, Request.Write> values = new HashMap<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowMicros;
    private long eventCount;

    static ClusterMap createMap(int epoch, int... memberIds) {
        return createMapWithSpacing(40_000, epoch, memberIds);
    }

    static ClusterMap createMapWithSpacing(int spacingMicros, int epoch, int... memberIds) {
        List<Site> sites = IntStream.range(0, 4)
                .mapToObj(id -> new Site(
                        id,
                        "s" + id,
                        "region",
                        List.of(),
                        IntStream.range(0, 4)
                                .mapToObj(other -> spacingMicros * Math.abs(id - other))
                                .toList()))
                .toList();
        List<Node> nodes = IntStream.range(0, 4)
                .mapToObj(id -> new Node(id, id, 0, "host", id + 1, 0, 0, 0))
                .toList();
        var shard = new Shard(
                0,
                Shard.NO_PARENT,
                0,
                IntStream.of(memberIds).mapToObj(Member::createFounder).toList());
        var ring = new Ring(Keyspace.DEFAULT_TAG, Locator.NO_HOME, List.of(new Ring.Slice(0, 0)));
        return new ClusterMap(
                CLUSTER_ID,
                epoch,
                sites,
                nodes,
                List.of(new Keyspace("", 3, List.of())),
                List.of(shard),
                List.of(ring));
    }

    /** Replaces the map's nodes, and gives the shard to the first three. Ids above 3 are at site s0. */
    void replaceNodes(int... nodeIds) {
        ClusterMap base = createMap(map.getEpoch() + 1, Arrays.copyOf(nodeIds, 3));
        List<Node> mapNodes = IntStream.of(nodeIds)
                .mapToObj(id -> new Node(id, id < 4 ? id : 0, id, "host", id + 1, 0, 0, 0))
                .toList();
        map = new ClusterMap(
                CLUSTER_ID,
                base.getEpoch(),
                base.getSites(),
                mapNodes,
                base.getKeyspaces(),
                base.getShards(),
                base.getRings());
        liveNodes = NodeSet.of(nodeIds);
    }

    ClientEngine startEngine(EngineConfig config) {
        var engine = new ClientEngine(config, this);
        if (config.seeds().isEmpty()) {
            engine.installMap(map);
        }
        scheduleTick(engine);
        runFor(200_000);
        return engine;
    }

    void refuseRequests(int nodeId, ErrorCode code) {
        nodes.get(nodeId).interceptor =
                request -> isControl(request) ? null : new Reply.Failure(request.id(), code, "refused");
    }

    void runFor(long durationMicros) {
        long endMicros = nowMicros + durationMicros;
        while (!events.isEmpty() && events.element().dueMicros() <= endMicros) {
            Event event = events.remove();
            nowMicros = event.dueMicros();
            event.action().run();
        }
        nowMicros = endMicros;
    }

    /** Starts an operation and runs until it ends. */
    <T> Outcome<T> runOperation(Consumer<Callback<T>> starter) {
        var outcome = new Outcome<T>();
        long startMicros = nowMicros;
        starter.accept(outcome);
        while (!outcome.isDone()) {
            assertThat(nowMicros - startMicros)
                    .as("microseconds without an outcome")
                    .isLessThan(60_000_000);
            runFor(1000);
        }
        outcome.latencyMicros = nowMicros - startMicros;
        return outcome;
    }

    <R extends Request> List<R> listRequests(Class<R> type) {
        return received.stream()
                .map(Received::request)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    List<Integer> listReceivers(Class<? extends Request> type) {
        return received.stream()
                .filter(entry -> type.isInstance(entry.request()))
                .map(Received::nodeId)
                .toList();
    }

    long getClusterTime() {
        return START_TIME_MICROS + nowMicros + timeStepMicros;
    }

    @Override
    public boolean isInsideNode() {
        return isInsideNode;
    }

    @Override
    public long getMonotonicMicros() {
        return nowMicros - 1_000_000; // The origin is arbitrary, so times may be negative.
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Connection openConnection(Address address, ConnectionListener listener) {
        connectionCount++;
        List<Integer> resolved = resolver.apply(address);
        int nodeId = resolved.get(listener.selectAddress(resolved.size()));
        openConnections.add(nodeId);
        if (nodes.get(nodeId).mode == Mode.STOPPED || nodes.get(nodeId).linkMode == Mode.STOPPED) {
            scheduleEvent(100, () -> listener.handleClose("connection refused", false));
        }
        return new FakeConnection(nodeId, listener);
    }

    private static boolean isControl(Request request) {
        return request instanceof Request.Hello
                || request instanceof Request.Ping
                || request instanceof Request.FetchMap;
    }

    private void scheduleTick(ClientEngine engine) {
        scheduleEvent(ClientEngine.TICK_MICROS, () -> {
            if (!ticksPaused) {
                engine.handleTick();
            }
            scheduleTick(engine);
        });
    }

    private void scheduleEvent(long delayMicros, Runnable action) {
        events.add(new Event(nowMicros + delayMicros, eventCount++, action));
    }

    private Reply executeRequest(int nodeId, Request request) {
        long id = request.id();
        if (request instanceof Request.Get get) {
            Request.Write stored = values.get(get.key());
            return new Reply.Value(
                    id,
                    compactContext(get.context()),
                    stored == null ? null : stored.version(),
                    stored == null ? null : stored.value(),
                    Long.MAX_VALUE);
        } else if (request instanceof Request.Write write) {
            if (write.context().getDotCount() >= Limits.MAX_WRITE_DOTS) {
                return new Reply.Failure(id, ErrorCode.TOO_MANY_DEPENDENCIES, "too many dots");
            }
            values.merge(
                    write.key(), write, (left, right) -> left.version().isNewerThan(right.version()) ? left : right);
            long position = Math.max(getClusterTime(), write.version().timestamp() + 1);
            return new Reply.Done(
                    id,
                    compactContext(write.context())
                            .addDot(new Dot(nodeId, position, write.key().getLocator())));
        } else if (request instanceof Request.Compact compact) {
            return new Reply.Done(id, compactContext(compact.context()));
        } else if (request instanceof Request.FetchMap fetch) {
            return fetch.knownChunkHashes().isEmpty()
                    ? new Reply.CurrentMap(id, map)
                    : ChunkedMap.encodeMap(map).createReply(fetch);
        }
        return new Reply.NodeState(
                id,
                nodeId,
                CLUSTER_ID,
                map.getEpoch(),
                getClusterTime(),
                nodes.get(nodeId).available,
                liveNodes,
                siteIndependent);
    }

    private Context compactContext(Context context) {
        Context united = context.uniteWith(Context.of(0, getClusterTime() - FRONTIER_LAG_MICROS));
        return united.removeDotsIf(united::coversByLimit);
    }

    private final class FakeConnection implements Connection {
        private final int peerId;
        private final ConnectionListener listener;

        /** The node that answers. It differs from {@code peerId} if that forwards the requests. */
        private int nodeId;

        private FakeNode node;
        private String site = "";
        private boolean broken;

        FakeConnection(int nodeId, ConnectionListener listener) {
            peerId = nodeId;
            this.nodeId = nodeId;
            this.listener = listener;
            node = nodes.get(nodeId);
        }

        @Override
        public void sendRequest(Request request) {
            if (request instanceof Request.Hello hello) {
                site = hello.site();
                nodeId = hello.forwarded() ? hello.nodeId() : peerId;
                node = nodes.get(nodeId);
            }
            if (isControl(request) ? node.answersControlInProcess : node.inProcess) {
                listener.handleReply(executeRequest(nodeId, request));
                return;
            }
            Site bound = map.findSite(site);
            long oneWayMicros =
                    100L + (bound == null ? 0 : bound.roundTripMicros().get(nodeId < 4 ? nodeId : 0) / 2);
            scheduleEvent(oneWayMicros, () -> receiveRequest(request, oneWayMicros));
        }

        @Override
        public void sendBulkRequest(Request request) {
            if (node.blocksBulkSocket) {
                unsentRequestIds.add(request.id());
            } else if (node.refusesBulkSocket) {
                // After the first socket's requests have reached a neighboring site, and before their replies.
                scheduleEvent(25_000, () -> listener.handleReply(new Reply.Failure(0, ErrorCode.OVERLOADED, "full")));
            } else {
                sendRequest(request);
            }
        }

        @Override
        public boolean tryWithdrawRequest(long id) {
            return unsentRequestIds.remove(id);
        }

        @Override
        public void close() {
            openConnections.remove(Integer.valueOf(peerId));
            broken = true;
        }

        private void receiveRequest(Request request, long oneWayMicros) {
            broken |=
                    node.mode != Mode.UP || (!site.isEmpty() && site.equals(cutOffSite) && !site.equals("s" + nodeId));
            broken |= nodes.get(peerId).linkMode != Mode.UP;
            if (broken) {
                return;
            }
            received.add(new Received(nodeId, site, request));
            if (!isControl(request) && node.busyUntilMicros - nowMicros > node.maxQueueMicros) {
                var refusal = new Reply.Failure(request.id(), ErrorCode.OVERLOADED, "shed");
                scheduleEvent(node.maxQueueMicros + oneWayMicros, () -> listener.handleReply(refusal));
                return;
            }
            Reply intercepted = node.interceptor.apply(request);
            Reply reply = intercepted != null ? intercepted : executeRequest(nodeId, request);
            node.busyUntilMicros =
                    Math.max(node.busyUntilMicros, nowMicros) + (isControl(request) ? 0 : node.serviceMicros);
            scheduleEvent(
                    node.busyUntilMicros - nowMicros + node.extraDelayMicros + oneWayMicros,
                    () -> listener.handleReply(reply));
        }
    }
}
