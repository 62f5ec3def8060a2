package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.backup.IngestionScope;
import io.causalkv.protocol.backup.RestoredRowSender;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores one keyspace from another cluster's repository, in the steps of {@code backup restore --keyspace}. Each node ingests the
 * files in an order of its own, and begins again when its replicas change.
 */
public final class SimulatedRestore {
    private static final long POLL_MICROS = 100 * MILLISECOND;
    private static final int FILE_COUNT = 3;
    private static final int MAX_VERSIONS_PER_KEY = 3;

    private enum Phase {
        PUBLISHING,
        INGESTING,
        CANCELLING,
        ENDING,
        ENDED
    }

    /** The files that the replicas of {@code scope} still lack. */
    private record NodeProgress(IngestionScope scope, Queue<List<Row>> files) {}

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final WriteLedger ledger;
    private final SeededRandom random;
    private final long cutPosition;
    private final List<List<Row>> files =
            Stream.<List<Row>>generate(ArrayList::new).limit(FILE_COUNT).toList();
    private final Map<SimulatedNode, NodeProgress> progressByNode = new HashMap<>();
    private final Map<SimulatedNode, IngestionScope> cancellationScopesByNode = new HashMap<>();
    private final Map<SimulatedNode, RestoredRowSender> sendersByNode = new HashMap<>();
    private PurgeHold hold;
    private Phase phase = Phase.PUBLISHING;
    private String problem = "no node has the hold";
    private boolean isSuspended;

    /** Begins to restore up to three versions of each of {@code keys}, which are of one keyspace that nobody has written. */
    public SimulatedRestore(SimulatedCluster cluster, WriteLedger ledger, List<Key> keys, SeededRandom random) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.random = random;
        environment = cluster.getEnvironment();
        long startTimestamp = cluster.getClusterTimeMicros();
        cutPosition = startTimestamp - random.drawOne(0L, 5 * SECOND, 3600 * SECOND);
        String keyspace = keys.getFirst().getKeyspace();
        hold = PurgeHold.createIngestion(
                "backup." + keyspace + "." + startTimestamp,
                "",
                startTimestamp,
                FeatureLevels.hasLevel6(cluster.getMap()) ? Set.of(keyspace) : Set.of());
        for (Key key : keys) {
            for (int age = random.nextInt(1, MAX_VERSIONS_PER_KEY + 1); age > 0; age--) {
                var version = new Version(cutPosition - 3600 * SECOND - age, random.nextLong());
                long position = random.drawOne(version.timestamp() + 1, cutPosition);
                random.drawElement(files).add(ledger.addRestoredWrite(key, random.drawChance(0.2), version, position));
            }
        }
        runStep();
    }

    /** While it is suspended, the hold stays active and no node ingests a file. */
    public void setSuspended(boolean value) {
        isSuspended = value;
    }

    /** Follows the steps of {@code imports cancel}, unless all nodes have ingested their files. */
    public void cancelRestore() {
        if (!FeatureLevels.hasLevel6(cluster.getMap())) {
            endHold();
        } else if (phase.compareTo(Phase.CANCELLING) < 0) {
            hold = hold.withCancelling();
            phase = Phase.CANCELLING;
        }
    }

    /** Ends the hold at once, as {@code imports cancel} of release 0.4.0 does. */
    public void endHold() {
        hold = hold.withEnd(0);
        phase = Phase.ENDING;
    }

    /** Returns why the command has not ended, if it has not. */
    public Optional<String> findPendingStep() {
        return phase == Phase.ENDED ? Optional.empty() : Optional.of("the restore is " + phase + ": " + problem);
    }

    private void runStep() {
        switch (phase) {
            case PUBLISHING -> {
                sendHold();
                phase = listKnownHolds().isEmpty() ? Phase.PUBLISHING : Phase.INGESTING;
            }
            case INGESTING -> ingestOnAllNodes();
            case CANCELLING -> exchangeRows();
            case ENDING -> {
                hold = listKnownHolds().stream().reduce(hold, PurgeHold::mergeWith);
                sendHold();
                phase = listParticipants().stream().allMatch(this::hasEndedHold) ? Phase.ENDED : Phase.ENDING;
            }
            case ENDED -> {
                return;
            }
        }
        environment.events().scheduleAfter(random.drawBetween(1, 2 * POLL_MICROS), this::runStep);
    }

    /** The other nodes learn it from their peers. */
    private void sendHold() {
        PurgeHold sent = hold;
        random.drawSample(cluster.getNodes(), random.drawOne(1, 2, Integer.MAX_VALUE))
                .forEach(node ->
                        node.runAction(protocol -> protocol.getPurgeHolds().mergeHold(sent)));
    }

    private List<PurgeHold> listKnownHolds() {
        return cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node ->
                        Stream.ofNullable(node.getProtocol().getPurgeHolds().findHold(hold.name())))
                .toList();
    }

    private boolean hasEndedHold(SimulatedNode node) {
        PurgeHold known = node.isRunning() ? node.getProtocol().getPurgeHolds().findHold(hold.name()) : null;
        return known != null && !known.isActive();
    }

    private List<SimulatedNode> listParticipants() {
        return cluster.getMap().findParticipantIds().stream()
                .mapToObj(cluster::getNode)
                .toList();
    }

    private void ingestOnAllNodes() {
        List<SimulatedNode> nodes = listParticipants();
        sendHold();
        if (nodes.stream().allMatch(this::hasAllFiles)) {
            environment.traceOperation(() -> "all nodes have ingested " + hold);
            files.forEach(
                    file -> file.forEach(row -> ledger.confirmRestoredWrite(row, cluster.getClusterTimeMicros())));
            environment.counters().incrementSum("restore.finished");
            hold = hold.withFinishedPart(0);
            phase = Phase.ENDING;
        } else if (!isSuspended) {
            nodes.stream()
                    .filter(node -> !hasAllFiles(node) && random.nextBoolean())
                    .forEach(node -> node.runAction(protocol -> prepareIngestion(node, protocol)));
        }
    }

    private void exchangeRows() {
        sendHold();
        List<SimulatedNode> nodes = listParticipants();
        if (!nodes.stream().allMatch(this::hasCancellationScope)) {
            sendersByNode.clear();
            cancellationScopesByNode.clear();
            nodes.forEach(node -> cancellationScopesByNode.computeIfAbsent(node, this::findCancellationScope));
            return;
        }
        sendersByNode.values().removeIf(sender -> sender.isClosed() && !sender.isFinished());
        if (sendersByNode.size() == nodes.size()
                && sendersByNode.values().stream().allMatch(RestoredRowSender::isFinished)) {
            environment.counters().incrementSum("restore.cancelled");
            endHold();
            return;
        }
        problem = "a node has not sent its rows";
        for (SimulatedNode node : nodes) {
            node.runAction(protocol -> {
                PurgeHold known = protocol.getPurgeHolds().findHold(hold.name());
                if (!sendersByNode.containsKey(node) && known != null && known.isCancelling()) {
                    sendersByNode.put(node, protocol.getIngestion().startSender(hold.name()));
                }
            });
        }
    }

    private boolean hasCancellationScope(SimulatedNode node) {
        IngestionScope first = cancellationScopesByNode.get(node);
        IngestionScope current = findCancellationScope(node);
        return first != null && current != null && current.epoch() == first.epoch() && current.hasSameReplicas(first);
    }

    private @Nullable IngestionScope findCancellationScope(SimulatedNode node) {
        return node.isRunning()
                ? findScope(() -> node.getProtocol().getIngestion().getCancellationScope(hold.name()))
                : null;
    }

    private boolean hasAllFiles(SimulatedNode node) {
        NodeProgress progress = progressByNode.get(node);
        return node.isRunning()
                && progress != null
                && progress.files.isEmpty()
                && isCurrent(progress, node.getProtocol());
    }

    private void prepareIngestion(SimulatedNode node, ProtocolNode protocol) {
        IngestionScope scope = findScope(protocol);
        if (scope == null) {
            return;
        }
        NodeProgress progress = progressByNode.compute(
                node,
                (_, last) -> last != null && scope.hasSameReplicas(last.scope)
                        ? last
                        : new NodeProgress(scope, new ArrayDeque<>(random.drawSample(files, FILE_COUNT))));
        protocol.getIngestion().prepareIngestion(scope, cutPosition, () -> {
            if (isCurrent(progress, protocol) && !progress.files.isEmpty()) {
                List<Row> rows = progress.files.remove().stream()
                        .filter(row ->
                                progress.scope.locators().contains(row.key().getLocator()))
                        .toList();
                environment.traceOperation(() -> node + " ingests " + rows.size() + " restored rows");
                node.ingestRows(rows);
                rows.forEach(row -> ledger.recordIngestion(node, row));
            }
        });
    }

    private boolean isCurrent(NodeProgress progress, ProtocolNode protocol) {
        IngestionScope scope = findScope(protocol);
        return scope != null && scope.hasSameReplicas(progress.scope);
    }

    private @Nullable IngestionScope findScope(ProtocolNode protocol) {
        return findScope(() -> protocol.getIngestion().getIngestionScope(hold.name(), cutPosition));
    }

    private @Nullable IngestionScope findScope(Supplier<IngestionScope> scopeSupplier) {
        try {
            IngestionScope scope = scopeSupplier.get();
            return scope.epoch() == cluster.getMap().getEpoch() ? scope : null;
        } catch (IllegalStateException e) {
            problem = "a node cannot ingest, because " + e.getMessage();
            return null;
        }
    }
}
