package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.merge.ShardMerge;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.FaultTrigger;
import io.causalkv.simulator.scenario.FeedUsers;
import io.causalkv.simulator.scenario.RecordedSource;
import io.causalkv.simulator.scenario.Scenario;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.SimulatedBackups;
import io.causalkv.simulator.scenario.SimulatedOperator;
import io.causalkv.simulator.scenario.SimulatedRestore;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.scenario.TransactionUsers;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.scenario.WorkloadProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@link io.causalkv.simulator.scenario.ScenarioKind#RESTORES}: a restore of one keyspace beside the load and the faults
 * of another, writes to both, the loss of all but one replica of a shard, and a merge that must change no key.
 */
final class RestoreSimulation {
    private static final String RESTORED_KEYSPACE = "restored";

    /** Transfers may have tiny chunks. */
    private static final long TIMEOUT_MICROS = 180 * SECOND;

    private static final int VOLUME_COUNT = 4;

    private final Scenario scenario;
    private final SeededRandom random;
    private final EventQueue events;
    private final Testbed testbed;
    private final SimulatedCluster cluster;
    private final List<Key> restoredKeys;
    private final boolean hasFeeds;
    private final SimulatedBackups backups;
    private final List<RecordedSource> volumes = new ArrayList<>();
    private @Nullable SimulatedRestore restore;
    private boolean hasLostDisks;

    RestoreSimulation(Scenario drawn, Environment environment, MessageFilter filter) {
        random = environment.random().splitSource();
        events = environment.events();
        // A feed keeps the tombstones, without which no proof matters.
        hasFeeds = random.nextBoolean();
        scenario = hasFeeds ? FeedUsers.enableFeed(drawn, FeedUsers.LONG_RETENTION_SECONDS) : drawn;
        List<Key> keys = scenario.workload().keys();
        restoredKeys = keys.stream()
                .map(key -> Key.of(RESTORED_KEYSPACE, key.getHome(), key.getPartitionKey(), key.getSortKey()))
                .toList();
        testbed = Testbed.startCluster(
                environment,
                scenario.map(),
                scenario.config(),
                scenario.host(),
                Stream.concat(TransactionUsers.listKeys(keys).stream(), restoredKeys.stream())
                        .toList());
        cluster = testbed.cluster();
        cluster.setFilter(filter);
        backups = new SimulatedBackups(cluster, testbed.ledger(), random.splitSource());
    }

    void runPhases() {
        testbed.awaitRecovery();
        events.scheduleAfter(Scenario.BACKUP_MICROS, () -> cluster.getNodes().forEach(SimulatedNode::takeRandomBackup));
        backups.setRepeating(true);
        List<FeedUsers> feeds =
                hasFeeds ? List.of(openFeeds(ScenarioGenerator.KEYSPACE), openFeeds(RESTORED_KEYSPACE)) : List.of();
        runRestoreUnderFaults();
        writeRestoredKeys();
        // Without a hold, the deletes are purged.
        takeBackup();
        backups.releaseHolds();
        events.runFor(random.drawOne(0L, 20 * SECOND));
        checkFeeds(feeds);
        mergeLostShard();
        takeBackup();
    }

    private FeedUsers openFeeds(String keyspace) {
        boolean isAffected = keyspace.equals(RESTORED_KEYSPACE) || !FeatureLevels.hasLevel6(cluster.getMap());
        return new FeedUsers(
                cluster,
                testbed.ledger(),
                keyspace,
                scenario.getHealMicros(),
                FeedUsers.LONG_RETENTION_SECONDS,
                () -> hasLostDisks || (isAffected && restore != null));
    }

    private void runRestoreUnderFaults() {
        long durationMicros = scenario.getHealMicros();
        Workload workload = startWorkload(scenario.workload().keys());
        var transactions = new TransactionUsers(
                cluster,
                testbed.ledger(),
                OperationListener.NONE,
                scenario.workload().keys());
        long startDelayMicros = random.nextLong(durationMicros);
        events.scheduleAfter(startDelayMicros, () -> {
            restore = new SimulatedRestore(cluster, testbed.ledger(), restoredKeys, random.splitSource());
            if (startDelayMicros % 3 == 0 && FeatureLevels.hasLevel6(cluster.getMap())) {
                events.scheduleAfter(startDelayMicros % (2 * SECOND), restore::cancelRestore);
            }
        });
        for (int count = 0; count < VOLUME_COUNT; count++) {
            events.scheduleAfter(random.nextLong(durationMicros), this::recordVolume);
        }
        scenario.faults().forEach(testbed.faults()::scheduleFault);
        var trigger = new FaultTrigger(cluster, testbed.faults(), scenario.kind());
        cluster.addObserver(trigger);
        var changer = new TopologyChanger(cluster, testbed.faults());
        if (random.nextBoolean()) {
            changer.scheduleChanges(scenario.kind(), durationMicros);
        }
        events.runFor(durationMicros);
        workload.stopUsers();
        transactions.stopUsers();
        awaitNoDefect(changer::findPendingStep);
        trigger.finishFaults();
        awaitNoDefect(Objects.requireNonNull(restore)::findPendingStep);
        awaitNoDefect(() ->
                Optional.of("an operation has not ended").filter(_ -> !workload.isIdle() || !transactions.isIdle()));
        if (random.nextBoolean()) {
            List<SimulatedNode> nodes = random.drawSample(cluster.getNodes(), random.drawOne(1, Integer.MAX_VALUE));
            nodes.forEach(SimulatedNode::killNode);
            nodes.forEach(SimulatedNode::startNode);
        }
        awaitConvergence();
    }

    private void writeRestoredKeys() {
        Workload workload = startWorkload(random.drawSample(restoredKeys, restoredKeys.size() / 2 + 1));
        recordVolume();
        if (random.nextBoolean()) {
            // Their old disks may be from before the restore.
            scenario.faults().forEach(testbed.faults()::scheduleFault);
            events.runFor(scenario.getHealMicros());
        }
        events.runFor(random.drawBetween(1, 2 * SECOND));
        workload.stopUsers();
        awaitNoDefect(() -> Optional.of("an operation has not ended").filter(_ -> !workload.isIdle()));
        awaitConvergence();
    }

    private void checkFeeds(List<FeedUsers> feeds) {
        feeds.forEach(FeedUsers::startDraining);
        for (FeedUsers users : feeds) {
            awaitNoDefect(users::findLaggingGroup);
            users.checkMirrors();
        }
    }

    /** One replica stays intact, so the merge must neither delete a value nor bring one back. */
    private void mergeLostShard() {
        Map<Key, String> expected = describeValues();
        Shard shard = cluster.getShard(random.drawElement(restoredKeys));
        List<SimulatedNode> nodes = random.drawSample(shard.members(), 2).stream()
                .map(member -> cluster.getNode(member.nodeId()))
                .toList();
        hasLostDisks = true;
        nodes.forEach(SimulatedNode::killNode);
        nodes.forEach(SimulatedNode::wipeDisk);
        nodes.forEach(SimulatedNode::startNode);
        events.runFor(10 * SECOND);
        var sources = new ArrayList<>(random.drawSample(volumes, random.nextInt(3)));
        sources.addAll(random.drawSample(backups.listSources(), 1));
        SimulatedOperator operator =
                new SimulatedOperator(cluster).allowOutdatedSources().setRecordedSources(sources);
        for (Shard lost : cluster.getMap().getShards()) {
            CompletableFuture<ShardMerge> merge = operator.startMerge(lost.id(), List.of(), (_, _) -> true);
            awaitNoDefect(() -> Optional.of("the merge has not ended").filter(_ -> !merge.isDone()));
            testbed.environment()
                    .counters()
                    .addToSum("restore.filled_keys", merge.join().getFilledKeyCount());
        }
        awaitConvergence();
        describeValues().forEach((key, value) -> {
            if (!value.equals(expected.get(key))
                    && sources.stream().noneMatch(source -> source.hasOfferedUndecidedEntry(key))) {
                throw new Violation(
                        Violation.Kind.LOST_WRITE,
                        "a merge with %s has changed %s from %s to %s"
                                .formatted(sources, key, expected.get(key), value));
            }
        });
    }

    private Map<Key, String> describeValues() {
        var values = new TreeMap<Key, String>();
        for (Key key : testbed.ledger().getKeys()) {
            values.put(
                    key,
                    Optional.ofNullable(cluster.getReplicas(key).getFirst().findRow(key))
                            .filter(row -> !row.isTombstone() && row.expiry() == Versioned.NO_EXPIRY)
                            .map(row -> row.version().toString())
                            .orElse("no permanent value"));
        }
        return values;
    }

    private void recordVolume() {
        SimulatedNode node = random.drawElement(cluster.getNodes());
        if (node.isRunning()) {
            volumes.add(RecordedSource.recordVolume(node));
        }
    }

    private void takeBackup() {
        backups.setRepeating(false);
        awaitNoDefect(backups::findPendingBackup);
        backups.requestBackup();
        awaitNoDefect(backups::findPendingBackup);
    }

    private Workload startWorkload(List<Key> keys) {
        WorkloadProfile profile = scenario.workload();
        return new Workload(
                cluster,
                testbed.ledger(),
                OperationListener.NONE,
                new WorkloadProfile(
                        keys,
                        profile.userCount(),
                        profile.meanSessionLength(),
                        profile.maxThinkMicros(),
                        profile.writeFraction(),
                        profile.deleteFraction(),
                        profile.roamingFraction(),
                        profile.timeoutMicros(),
                        profile.rebindEnabled()),
                CacheMode.HOT_KEYS);
    }

    private void awaitConvergence() {
        testbed.awaitRecovery(TIMEOUT_MICROS);
        testbed.awaitConvergence(TIMEOUT_MICROS);
        if (testbed.environment().counters().getSum("event.divergence_repaired") > 0) {
            throw new Violation(
                    Violation.Kind.NO_CONVERGENCE, "the replicas converged only through the digest comparison");
        }
    }

    private void awaitNoDefect(Supplier<Optional<String>> findDefect) {
        testbed.awaitNoDefect(findDefect, TIMEOUT_MICROS, Violation.Kind.NO_CONVERGENCE);
    }
}
