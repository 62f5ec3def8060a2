package io.causalkv.client.engine;

import io.causalkv.client.model.Address;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the first cluster map, and a newer one whenever no site of the current map is available, since all of its
 * nodes may have moved. Each address of each seed is tried shortly after the last, until one answers.
 */
final class SeedDiscovery {
    private static final long STAGGER_MICROS = 100_000;
    private static final long RETRY_INTERVAL_MICROS = 500_000;

    /** Replaces {@link #STAGGER_MICROS} once there is a map: during an outage, all clients ask the same few seeds. */
    private static final long REDISCOVERY_STAGGER_MICROS = 2_000_000;

    private static final int MAX_ADDRESSES_PER_SEED = 64;

    private final Dispatcher dispatcher;
    private final List<Seed> seeds = new ArrayList<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long nextConnectMicros = Long.MIN_VALUE;

    /** A permanent refusal. It ends the engine only if no other seed supplies a map: one node may have old files. */
    private @Nullable Failure refusal;

    private record Waiter(Callback<ClusterMap> callback, long deadlineMicros) {}

    SeedDiscovery(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        dispatcher.config.seeds().forEach(address -> seeds.add(new Seed(address, 0)));
    }

    void addWaiter(Callback<ClusterMap> callback) {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        waiters.add(new Waiter(callback, nowMicros + dispatcher.config.timeoutMicros()));
        handleTick(nowMicros);
    }

    void handleTick(long nowMicros) {
        if (dispatcher.findMap() != null && !dispatcher.view.wasExpiredAt(nowMicros)) {
            seeds.forEach(Seed::closeConnection);
            return;
        }
        seeds.forEach(seed -> seed.checkTimeout(nowMicros));
        if (nowMicros >= nextConnectMicros && dispatcher.getTerminalFailure() == null) {
            seeds.stream()
                    .filter(seed -> seed.connection == null && nowMicros >= seed.retryMicros)
                    .min(Comparator.comparingLong(seed -> seed.retryMicros))
                    .ifPresent(seed -> seed.openConnection(nowMicros));
        }
        boolean allFailed = seeds.stream().allMatch(seed -> seed.connection == null && seed.failureReason != null);
        if (allFailed && refusal != null && dispatcher.findMap() == null) {
            dispatcher.stopEngine(refusal);
        }
        while (!waiters.isEmpty()
                && (allFailed || nowMicros >= waiters.element().deadlineMicros())) {
            waiters.remove().callback().handleFailure(describeFailure());
        }
    }

    Failure describeFailure() {
        if (refusal != null) {
            return refusal;
        }
        return new Failure(
                ErrorCode.UNREACHABLE,
                seeds.stream()
                        .map(seed ->
                                seed.address + " (" + Objects.requireNonNullElse(seed.failureReason, "no reply") + ")")
                        .collect(Collectors.joining(", ", "no seed supplied the cluster map: ", "")));
    }

    void completeWaiters(ClusterMap map) {
        seeds.forEach(Seed::closeConnection);
        while (!waiters.isEmpty()) {
            waiters.remove().callback().handleSuccess(map);
        }
    }

    void stopDiscovery(Failure cause) {
        seeds.forEach(Seed::closeConnection);
        while (!waiters.isEmpty()) {
            waiters.remove().callback().handleFailure(cause);
        }
    }

    private final class Seed {
        final Address address;
        final int addressIndex;

        @Nullable
        Connection connection;

        @Nullable
        String failureReason;

        private long connectMicros;
        private long retryMicros = Long.MIN_VALUE;
        private int connectionNumber;
        private Reply.@Nullable NodeState nodeState;
        private long stateMicros;

        Seed(Address address, int addressIndex) {
            this.addressIndex = addressIndex;
            this.address = address;
        }

        void checkTimeout(long nowMicros) {
            if (connection != null && nowMicros - connectMicros > dispatcher.config.timeoutMicros()) {
                failConnection("no reply");
            }
        }

        void closeConnection() {
            connectionNumber++;
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }

        private void openConnection(long nowMicros) {
            connectMicros = nowMicros;
            nextConnectMicros = nowMicros
                    + (dispatcher.findMap() == null
                            ? STAGGER_MICROS
                            : dispatcher.applyJitter(REDISCOVERY_STAGGER_MICROS));
            int number = connectionNumber;
            Connection opened = dispatcher.host.openConnection(address, new ConnectionListener() {
                @Override
                public void handleReply(Reply reply) {
                    if (number == connectionNumber) {
                        handleSeedReply(reply);
                    }
                }

                @Override
                public int selectAddress(int addressCount) {
                    addSiblings(Math.min(addressCount, MAX_ADDRESSES_PER_SEED));
                    return addressIndex % addressCount;
                }

                @Override
                public void handleClose(String reason, boolean wasEstablished) {
                    if (number == connectionNumber) {
                        failConnection(reason);
                    }
                }
            });
            connection = opened;
            // No site is named, because the preferred one may be the reason why the client is reconnecting.
            opened.sendRequest(dispatcher.createHello("", Request.Hello.ANY_NODE));
            if (number == connectionNumber && dispatcher.findMap() == null) {
                opened.sendRequest(new Request.FetchMap(NodeLink.FETCH_MAP_ID));
            }
        }

        private void addSiblings(int addressCount) {
            int knownCount = (int)
                    seeds.stream().filter(seed -> seed.address.equals(address)).count();
            IntStream.range(knownCount, addressCount).forEach(index -> seeds.add(new Seed(address, index)));
        }

        private void handleSeedReply(Reply reply) {
            ClusterMap map = dispatcher.findMap();
            if (reply instanceof Reply.NodeState state) {
                nodeState = state;
                stateMicros = dispatcher.host.getMonotonicMicros();
                // Until there is a map, the seeds may belong to different clusters, each with its own time.
                if (map == null) {
                    return;
                }
                dispatcher.view.recordTime(state, connectMicros, stateMicros);
                if (state.epoch() > map.getEpoch()) {
                    Objects.requireNonNull(connection).sendRequest(new Request.FetchMap(NodeLink.FETCH_MAP_ID));
                } else {
                    failConnection("no newer map");
                }
            } else if (reply instanceof Reply.CurrentMap current) {
                closeConnection();
                Node node = null;
                if (nodeState != null) {
                    dispatcher.view.recordTime(nodeState, connectMicros, stateMicros);
                    node = current.map().findNode(nodeState.nodeId());
                }
                dispatcher.installMap(current.map(), node == null ? 0 : node.siteId());
            } else if (reply instanceof Reply.Failure failure) {
                if (!failure.code().isRetryable() && failure.code() != ErrorCode.FOREIGN_CLUSTER && map == null) {
                    refusal = new Failure(failure.code(), address + ": " + failure.message());
                }
                failConnection(failure.message());
            }
        }

        private void failConnection(String reason) {
            closeConnection();
            failureReason = reason;
            nextConnectMicros = dispatcher.findMap() == null ? Long.MIN_VALUE : nextConnectMicros;
            retryMicros = dispatcher.host.getMonotonicMicros() + RETRY_INTERVAL_MICROS + STAGGER_MICROS * seeds.size();
        }
    }
}
