package io.causalkv.backup.hold;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PurgeHold;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The blocking client of a cluster's purge holds. Each call goes to all nodes that have a replica, and needs an answer
 * from one that is available; the others learn the result from their peers. Not thread-safe.
 */
public final class ClusterHolds implements AutoCloseable {
    /** How long a call waits for the other nodes after the first answer. */
    private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final List<Node> nodes;
    private final Function<Node, NodeConnection> connector;
    private final String user;
    private final Map<Node, NodeConnection> connections = new HashMap<>();

    /** {@code user} is the name with which {@code connector} authenticates, or empty. */
    public ClusterHolds(ClusterMap map, Function<Node, NodeConnection> connector, String user) {
        this.connector = connector;
        this.user = user;
        nodes = map.getShards().stream()
                .flatMap(shard -> shard.members().stream())
                .filter(Member::isParticipant)
                .map(Member::nodeId)
                .distinct()
                .sorted()
                .map(map::getNode)
                .toList();
    }

    public static String createUniqueName(String prefix) {
        return prefix + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    }

    /** Returns the active and the recently ended holds, oldest first. */
    public List<PurgeHold> listHolds() throws IOException {
        return mergeReports(fetchReports().values());
    }

    /** Returns a timestamp below the version of every write that began after {@code nanoTime} of this process. */
    public long findTimestampBefore(long nanoTime) throws IOException {
        long[] timestamps = fetchReports().values().stream()
                .mapToLong(report ->
                        Math.min(report.timeMicros() - report.maxClockErrorMicros(), report.frontierTimestamp()))
                .sorted()
                .toArray();
        return timestamps[(timestamps.length - 1) / 2] - TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - nanoTime);
    }

    /** Begins an import, or returns the one that another process has just begun under {@code name}. */
    public PurgeHold createHold(String name, long minTimestamp, long maxTimestamp, int partCount) throws IOException {
        PurgeHold hold = PurgeHold.createActive(name, user, minTimestamp, maxTimestamp, partCount);
        // All processes ask the same node first, so that they agree on the timestamps.
        Node firstNode = fetchReports().firstEntry().getKey();
        return publishHold(sendHold(List.of(firstNode), hold, true));
    }

    /** Merges {@code hold} into the nodes' state, and returns the result. */
    public PurgeHold publishHold(PurgeHold hold) throws IOException {
        PurgeHold merged = sendHold(nodes, hold, false);
        return merged.equals(hold) ? hold : sendHold(nodes, merged, false);
    }

    public PurgeHold cancelHold(PurgeHold hold) throws IOException {
        return publishHold(hold.withEnd(0));
    }

    /** Returns once every available node shows new sessions all writes that were acknowledged before this call. */
    public void waitUntilWritesAreVisible() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + VISIBILITY_TIMEOUT.toNanos();
        long maxPosition = fetchReports().values().stream()
                .mapToLong(report -> report.timeMicros() + report.maxClockErrorMicros())
                .max()
                .orElseThrow();
        while (fetchReports().values().stream().anyMatch(report -> report.frontierTimestamp() < maxPosition)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("all items are saved, but some nodes do not show them after "
                        + VISIBILITY_TIMEOUT.toSeconds() + " s. Run the command again to finish");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Override
    public void close() {
        connections.values().forEach(NodeConnection::close);
    }

    private PurgeHold sendHold(List<Node> targets, PurgeHold hold, boolean onlyIfAbsent) throws IOException {
        var request = new HoldRequest(user, onlyIfAbsent, List.of(hold));
        return mergeReports(callNodes(targets, request).values()).stream()
                .filter(reported -> reported.name().equals(hold.name()))
                .findFirst()
                .orElse(hold);
    }

    private SequencedMap<Node, HoldReport> fetchReports() throws IOException {
        return callNodes(nodes, new HoldRequest(user, false, List.of()));
    }

    /** Returns the reports of the available nodes, of which there is at least one, in the order of {@code targets}. */
    private SequencedMap<Node, HoldReport> callNodes(List<Node> targets, HoldRequest request) throws IOException {
        long deadlineNanos = System.nanoTime() + AVAILABILITY_TIMEOUT.toNanos();
        while (true) {
            var reports = new LinkedHashMap<Node, HoldReport>();
            var errors = new ArrayList<Throwable>();
            sendRequests(targets, request).forEach((node, call) -> {
                if (call.isCompletedExceptionally()) {
                    errors.add(call.exceptionNow());
                } else if (call.state() == Future.State.SUCCESS
                        && call.resultNow().available()) {
                    reports.put(node, call.resultNow());
                }
            });
            if (!reports.isEmpty()) {
                return reports;
            }
            for (Throwable error : errors) {
                if (error instanceof CausalKvException refusal
                        && !refusal.getCode().isRetryable()) {
                    throw new IOException(refusal.getMessage(), refusal);
                }
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("no node has been serving for " + AVAILABILITY_TIMEOUT.toSeconds() + " s"
                        + (errors.isEmpty() ? "" : "; " + errors.getFirst().getMessage()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Returns when all calls have ended, or {@link #STRAGGLER_TIMEOUT} after an available node has answered. */
    private Map<Node, CompletableFuture<HoldReport>> sendRequests(List<Node> targets, HoldRequest request) {
        var timeout = new CompletableFuture<Boolean>();
        var calls = new LinkedHashMap<Node, CompletableFuture<HoldReport>>();
        for (Node node : targets) {
            calls.put(
                    node,
                    getConnection(node)
                            .runAdminCommand(HoldRequest.COMMAND, request.toBytes())
                            .thenApply(bytes -> {
                                HoldReport report = HoldReport.fromBytes(bytes);
                                if (report.available()) {
                                    var _ = timeout.completeOnTimeout(
                                            true, STRAGGLER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                                }
                                return report;
                            }));
        }
        CompletableFuture<?> allCalls = CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new));
        CompletableFuture.anyOf(timeout, allCalls.handle((_, _) -> true)).join();
        return calls;
    }

    private NodeConnection getConnection(Node node) {
        return connections.compute(node, (_, open) -> open == null || open.isClosed() ? connector.apply(node) : open);
    }

    private static List<PurgeHold> mergeReports(Collection<HoldReport> reports) {
        Map<String, PurgeHold> holdsByName = reports.stream()
                .flatMap(report -> report.holds().stream())
                .collect(Collectors.toMap(PurgeHold::name, hold -> hold, PurgeHold::mergeWith));
        return holdsByName.values().stream()
                .sorted(Comparator.comparingLong(PurgeHold::maxTimestamp))
                .toList();
    }
}
