package io.causalkv.audit.fault;

import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.Window;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.FaultTarget;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Applies a scenario to random targets. The caller heals the faults that remain. */
final class ScenarioRunner {
    private static final List<FaultAction> OUTAGE_ACTIONS =
            List.of(FaultAction.KILL, FaultAction.PAUSE, FaultAction.POWER_LOSS, FaultAction.PARTITION);
    private static final List<FaultAction> OVERLAPPING_ACTIONS = List.of(
            FaultAction.KILL,
            FaultAction.PAUSE,
            FaultAction.POWER_LOSS,
            FaultAction.PARTITION,
            FaultAction.ONE_WAY_PARTITION,
            FaultAction.DISK_STALL,
            FaultAction.DISK_FULL);
    private static final List<Long> SKEW_MILLIS =
            List.of(200L, 900L, 5000L, 60_000L, Duration.ofDays(365).toMillis());

    private static final int LINK_SETS_PER_EPISODE = 10;
    private static final int NODE_FAULTS_PER_EPISODE = 8;
    private static final int BACKUPS_PER_EPISODE = 3;
    private static final long RESTORED_HEAP_BYTES = 256L << 20;
    private static final double MAX_FAILED_LINK_FRACTION = 0.3;

    private final LocalCluster cluster;
    private final FaultControl control;
    private final ClusterProbe probe;
    private final EpisodeChecker checker;
    private final Random random;
    private final CopyScenarioRunner copies;
    /** The groups that may fail. The last site is in none of them, so its processes can show a slow leak. */
    private final Map<String, List<String>> sitesByGroup = new TreeMap<>();

    private final List<String> allSites;
    private int cartReplicaCount = 3;

    ScenarioRunner(
            LocalCluster cluster, FaultControl control, ClusterProbe probe, EpisodeChecker checker, Random random)
            throws IOException {
        this.cluster = cluster;
        this.control = control;
        this.probe = probe;
        this.checker = checker;
        this.random = random;
        copies = new CopyScenarioRunner(control, random, cluster.getDirectory());
        List<Site> sites = cluster.getMap().getSites();
        allSites = sites.stream().map(Site::name).toList();
        for (Site site : sites.subList(0, sites.size() - 1)) {
            List<String> sharedGroups = site.failureGroups().stream()
                    .filter(group -> !group.equals(site.name()))
                    .toList();
            List<String> targets = sharedGroups.isEmpty()
                    ? List.of("site:" + site.name())
                    : sharedGroups.stream().map(group -> "group:" + group).toList();
            targets.forEach(target ->
                    sitesByGroup.computeIfAbsent(target, _ -> new ArrayList<>()).add(site.name()));
        }
    }

    void runScenario(Scenario scenario) throws IOException, InterruptedException {
        switch (scenario) {
            case ALL_SITES_POWER_LOSS ->
                holdFaults(createFaults(
                        FaultAction.POWER_LOSS,
                        allSites.stream().map(site -> "site:" + site).toList()));
            case TWO_GROUPS_KILLED -> runOutage(FaultAction.KILL, 2);
            case TWO_GROUPS_PAUSED -> runOutage(FaultAction.PAUSE, 2);
            case TWO_GROUPS_POWER_LOSS -> runOutage(FaultAction.POWER_LOSS, 2);
            case TWO_GROUPS_CUT_OFF -> runOutage(FaultAction.PARTITION, 2);
            case TWO_GROUPS_STAGGERED -> runStaggeredOutage();
            case THREE_GROUPS_DOWN -> runOutage(chooseElement(OUTAGE_ACTIONS), 3);
            case WIPE -> runOutage(FaultAction.WIPE, 1);
            case WIPE_THEN_OUTAGE -> runWipeThenOutage();
            case ORIGIN_POWER_LOSS -> chooseShard().runOriginPowerLoss();
            case MISSING_VOLUMES -> chooseShard().runMissingVolumes();
            case DAMAGED_TABLES -> chooseShard().runDamagedTables();
            case DISK_ROLLBACK -> holdFaults(createFaults(FaultAction.DISK_ROLLBACK, chooseGroups(1)));
            case DISK_ROLLBACK_IN_OUTAGE -> runRollbackInOutage();
            case DISK_STALL -> holdToleratedFaults(createFaults(FaultAction.DISK_STALL, chooseGroups(2)));
            case DISK_FULL -> holdToleratedFaults(createFaults(FaultAction.DISK_FULL, chooseGroups(2)));
            case DISK_FAILURE -> holdToleratedFaults(createFaults(FaultAction.DISK_FAILURE, chooseGroups(2)));
            case ONE_WAY_PARTITION -> runOneWayPartitions();
            case PARTIAL_PARTITION -> holdToleratedFaults(createSplit(chooseElements(allSites, 4)));
            case FAILED_LINKS -> runFailedLinks();
            case TWO_HALVES -> holdFaults(createSplit(chooseElements(allSites, allSites.size())));
            case CLOCK_SKEW -> runClockSkew();
            case MAJORITY_CLOCK_SKEW -> runMajorityClockSkew();
            case FLAPPING -> runFlapping();
            case OVERLAPPING -> runOverlappingFaults();
            case ROLLING_OUTAGE -> runRollingOutage();
            case OUTAGE_WITH_SECOND_FAULT -> runOutageWithSecondFault();
            case GRACEFUL_RESTART -> restartNode();
            case NODE_CHURN -> runNodeChurn();
            case LAGGARD -> runLaggard();
            case INTERRUPTED_WIPE, INTERRUPTED_ROLLBACK, INTERRUPTED_LOG_REPAIR, INTERRUPTED_MOVE ->
                copies.runInterruptedCopy(scenario, chooseNode());
            case BACKUP -> takeBackup();
            case BACKUP_CHAIN -> extendBackupChain();
            case ADD_NODE -> addNode();
            case REBALANCE_AND_REMOVE_NODE -> rebalanceAndRemoveNode();
            case REPLACE_NODE -> replaceNode(false);
            case REPLACE_DEAD_NODE -> replaceNode(true);
            case DRAIN_SITE -> drainSite();
            case CHANGE_REPLICA_COUNT -> changeReplicaCount();
            case CHANGE_GROUP -> changeGroup();
        }
    }

    private void runOutage(FaultAction action, int groupCount) throws IOException, InterruptedException {
        List<String> groups = chooseGroups(groupCount);
        control.injectFaults(createFaults(action, groups));
        recordOutage(groups.size());
    }

    private void runStaggeredOutage() throws IOException, InterruptedException {
        List<String> groups = chooseGroups(2);
        List<FaultAction> actions = chooseElements(OUTAGE_ACTIONS, 2);
        control.injectFaults(List.of(Fault.of(actions.get(0), groups.get(0))));
        sleepBetween(200, 3000);
        control.injectFaults(List.of(Fault.of(actions.get(1), groups.get(1))));
        recordOutage(groups.size());
    }

    private void recordOutage(int groupCount) throws IOException, InterruptedException {
        // A long outage outlasts the maximum version age, and with it the retention of tombstones.
        int seconds = random.nextInt(6) == 0 ? 40 : 10;
        checker.recordWindow(control.getState(), groupCount <= 2, () -> Thread.sleep(Duration.ofSeconds(seconds)));
    }

    private void runWipeThenOutage() throws IOException, InterruptedException {
        List<String> groups = chooseGroups(2);
        List<Fault> wipe = createFaults(FaultAction.WIPE, groups.subList(0, 1));
        control.injectFaults(wipe);
        control.healFaults(wipe);
        sleepBetween(0, 6000);
        holdFaults(createFaults(chooseElement(OUTAGE_ACTIONS), groups.subList(1, 2)));
    }

    private void runRollbackInOutage() throws IOException, InterruptedException {
        List<String> groups = chooseGroups(2);
        List<Fault> rollback = createFaults(FaultAction.DISK_ROLLBACK, groups.subList(0, 1));
        holdFaults(rollback);
        control.injectFaults(createFaults(chooseElement(OUTAGE_ACTIONS), groups.subList(1, 2)));
        control.healFaults(rollback);
        sleepBetween(8000, 14_000);
    }

    private void runOutageWithSecondFault() throws IOException, InterruptedException {
        List<String> groups = chooseGroups(3);
        String target = groups.get(1);
        Fault secondFault = chooseElement(List.of(
                Fault.of(FaultAction.WIPE, target),
                Fault.of(FaultAction.DISK_FAILURE, target),
                Fault.of(FaultAction.PARTITION, target, groups.get(2)),
                Fault.of(FaultAction.ONE_WAY_PARTITION, target, groups.get(2)),
                createClockSkew(target, chooseSkewMillis())));
        List<Fault> faults = List.of(Fault.of(chooseElement(OUTAGE_ACTIONS), groups.get(0)), secondFault);
        for (Fault fault : chooseElements(faults, 2)) {
            control.injectFaults(List.of(fault));
            sleepBetween(300, 3000);
        }
        recordFaultsBetween(3000, 5000, true);
        Fault healedFault = chooseElement(faults);
        control.healFaults(List.of(healedFault));
        // A wiped node needs more than the detection time to rebuild.
        recordFaultsBetween(3000, 8000, healedFault.action() != FaultAction.WIPE);
    }

    /** One group cannot send, and another cannot receive. */
    private void runOneWayPartitions() throws IOException, InterruptedException {
        List<String> groups = chooseGroups(2);
        List<Fault> faults = new ArrayList<>(createFaults(FaultAction.ONE_WAY_PARTITION, groups.subList(0, 1)));
        allSites.stream()
                .filter(site ->
                        !Objects.requireNonNull(sitesByGroup.get(groups.get(1))).contains(site))
                .forEach(site -> faults.add(Fault.of(FaultAction.ONE_WAY_PARTITION, "site:" + site, groups.get(1))));
        holdToleratedFaults(faults);
    }

    private void runFailedLinks() throws IOException, InterruptedException {
        for (int index = 0; index < LINK_SETS_PER_EPISODE; index++) {
            List<Fault> faults = chooseFailedLinks();
            control.injectFaults(faults);
            recordFaultsBetween(8000, 10_000, true);
            control.healFaults(faults);
        }
    }

    /** Returns faults of random links, without those that would disconnect a site. */
    private List<Fault> chooseFailedLinks() throws IOException {
        List<List<String>> links = new ArrayList<>();
        for (int index = 0; index < allSites.size(); index++) {
            for (String site : allSites.subList(0, index)) {
                links.add(chooseElements(List.of(site, allSites.get(index)), 2));
            }
        }
        int maxLinkCount = Math.max(2, (int) Math.ceil(links.size() * MAX_FAILED_LINK_FRACTION));
        ClusterMap map = cluster.getMap();
        List<Fault> faults = new ArrayList<>();
        for (List<String> link : chooseElements(links, random.nextInt(2, maxLinkCount + 1))) {
            FaultAction action = random.nextBoolean() ? FaultAction.PARTITION : FaultAction.ONE_WAY_PARTITION;
            faults.add(Fault.of(action, "site:" + link.getFirst(), "site:" + link.getLast()));
            if (!new SiteGraph(map, faults).findDownSites().isEmpty()) {
                faults.removeLast();
            }
        }
        return faults;
    }

    /** The site restarts with the wrong clock half of the time. */
    private void runClockSkew() throws IOException, InterruptedException {
        String target = "site:" + chooseNode().site();
        holdToleratedFaults(List.of(createClockSkew(target, chooseSkewMillis())));
        if (random.nextBoolean()) {
            List<Fault> kill = List.of(Fault.of(FaultAction.KILL, target));
            control.injectFaults(kill);
            control.healFaults(kill);
            sleepBetween(8000, 12_000);
        }
    }

    private void runMajorityClockSkew() throws IOException, InterruptedException {
        long skewMillis = chooseSkewMillis();
        holdToleratedFaults(chooseElements(allSites, allSites.size() / 2 + 1).stream()
                .map(site -> createClockSkew("site:" + site, skewMillis))
                .toList());
    }

    private long chooseSkewMillis() {
        return chooseElement(SKEW_MILLIS) * (random.nextBoolean() ? 1 : -1);
    }

    private static Fault createClockSkew(String target, long skewMillis) {
        return new Fault(FaultAction.CLOCK_SKEW, FaultTarget.parseText(target), List.of(), skewMillis);
    }

    private void runFlapping() throws IOException, InterruptedException {
        List<Fault> faults =
                createFaults(random.nextBoolean() ? FaultAction.PARTITION : FaultAction.PAUSE, chooseGroups(2));
        for (int round = 0; round < 6; round++) {
            control.injectFaults(faults);
            sleepBetween(200, 2500);
            control.healFaults(faults);
            sleepBetween(100, 2000);
        }
    }

    private void runOverlappingFaults() throws IOException, InterruptedException {
        var active = new ArrayDeque<Fault>();
        for (String group : chooseGroups(6)) {
            if (active.size() == 2) {
                control.healFaults(List.of(active.removeFirst()));
            }
            active.addLast(Fault.of(chooseElement(OVERLAPPING_ACTIONS), group));
            control.injectFaults(List.of(active.getLast()));
            recordFaultsBetween(300, 5000, true);
        }
    }

    private void runRollingOutage() throws IOException, InterruptedException {
        List<String> groups = chooseGroups(3);
        var active = new ArrayDeque<Fault>();
        for (int index = 0; index <= groups.size(); index++) {
            if (active.size() == 2) {
                control.healFaults(List.of(active.removeFirst()));
                recordFaultsBetween(0, 6000, true);
            }
            active.addLast(Fault.of(chooseElement(OUTAGE_ACTIONS), groups.get(index % groups.size())));
            control.injectFaults(List.of(active.getLast()));
            recordFaultsBetween(8000, 12_000, true);
        }
    }

    private void restartNode() throws IOException {
        NodeInfo node = chooseNode();
        FaultControl.logEvent("restart " + formatName(node));
        cluster.restartNodes(List.of(node.id()));
    }

    private void takeBackup() throws IOException, InterruptedException {
        Path file = cluster.getDirectory().resolve("export.jsonl");
        checker.recordWindow(
                FaultState.NONE,
                true,
                () -> checker.recordBackup(file, () -> control.runCommand("export", file.toString())));
    }

    /** Adds backups to the run's repository while a node is down, and checks the export of each. The last is restored. */
    private void extendBackupChain() throws IOException, InterruptedException {
        Path file = cluster.getDirectory().resolve("export.jsonl");
        String repository =
                "file://" + Files.createDirectories(cluster.getDirectory().resolve("repository"));
        for (int remainingCount = BACKUPS_PER_EPISODE; remainingCount > 0; remainingCount--) {
            boolean isLast = remainingCount == 1;
            List<Fault> faults = List.of(createNodeFault(isLast ? FaultAction.WIPE : chooseElement(OUTAGE_ACTIONS)));
            control.injectFaults(faults);
            sleepBetween(0, 4000);
            checker.recordBackup(file, () -> {
                control.runCommand("backup", "create", repository);
                control.healFaults(faults);
                if (isLast) {
                    exportRestoredBackup(repository, file);
                } else {
                    control.runCommandLine(List.of("export", file.toString(), "--backup=" + repository));
                }
            });
        }
    }

    private void exportRestoredBackup(String repository, Path file) throws IOException, InterruptedException {
        var options = new ClusterOptions(Topology.fromMap(cluster.getMap()))
                .setWanDelay(false)
                .setHeapBytes(RESTORED_HEAP_BYTES);
        try (LocalCluster restored = LocalCluster.startTemporary(options)) {
            String directoryOption = "--directory=" + restored.getDirectory();
            control.runCommandLine(List.of(
                    "backup",
                    "restore",
                    repository,
                    directoryOption,
                    "--progress-directory=" + restored.getDirectory()));
            control.runCommandLine(List.of("export", file.toString(), directoryOption));
        }
    }

    private void runNodeChurn() throws IOException, InterruptedException {
        for (int round = 0; round < NODE_FAULTS_PER_EPISODE; round++) {
            List<Fault> faults = List.of(createNodeFault(chooseElement(OVERLAPPING_ACTIONS)));
            control.injectFaults(faults);
            sleepBetween(100, 3500);
            control.healFaults(faults);
            sleepBetween(0, 5000);
        }
    }

    private void runLaggard() throws IOException, InterruptedException {
        FaultTarget target = createNodeFault(FaultAction.KILL).target();
        holdFaults(List.of(
                random.nextBoolean()
                        ? new Fault(FaultAction.SLOW_DISK, target, List.of(), 0, random.nextInt(200, 2000), null)
                        : new Fault(
                                FaultAction.BANDWIDTH_LIMIT, target, List.of(), 0, null, random.nextInt(64, 1024))));
        holdFaults(List.of(createNodeFault(chooseElement(OUTAGE_ACTIONS))));
    }

    private Fault createNodeFault(FaultAction action) throws IOException {
        return Fault.of(action, "node:" + formatName(chooseNode()));
    }

    private void rebalanceAndRemoveNode() throws IOException, InterruptedException {
        NodeInfo node = chooseNode();
        control.runAddingCommand(node.site(), "add-node", node.site());
        control.runTopologyCommand("rebalance");
        control.runTopologyCommand("remove-node", formatName(node), "--no-wait");
        interruptChange();
    }

    private void addNode() throws IOException, InterruptedException {
        String site = chooseNode().site();
        control.runAddingCommand(site, "add-node", site, "--no-wait");
        interruptChange();
    }

    private void replaceNode(boolean isDead) throws IOException, InterruptedException {
        NodeInfo node = chooseNode();
        if (isDead) {
            holdFaults(List.of(Fault.of(FaultAction.WIPE, "node:" + formatName(node))));
            control.runAddingCommand(node.site(), "replace-node", formatName(node));
        } else {
            control.runAddingCommand(node.site(), "replace-node", formatName(node), "--no-wait");
            interruptChange();
        }
    }

    private void drainSite() throws IOException, InterruptedException {
        String site = chooseNode().site();
        control.runTopologyCommand("drain-site", site);
        control.runAddingCommand(site, "add-node", site);
    }

    private void changeReplicaCount() throws IOException, InterruptedException {
        cartReplicaCount = cartReplicaCount == 3 ? 4 : 3;
        control.runTopologyCommand(
                "set-keyspace", "carts", "--replicas=" + cartReplicaCount, "--allow-lower-protection", "--no-wait");
        interruptChange();
    }

    private void changeGroup() throws IOException, InterruptedException {
        List<String> sites = chooseElements(allSites, 2);
        control.runTopologyCommand("set-group", "audit", sites.get(0), sites.get(1));
        probe.listReplicaSites();
        control.runTopologyCommand("set-group", "audit", "--allow-lower-protection");
    }

    /** Fails a group during the topology change in progress, and waits until the change is complete. */
    private void interruptChange() throws IOException, InterruptedException {
        sleepBetween(0, 6000);
        List<Fault> faults = createFaults(chooseElement(OUTAGE_ACTIONS), chooseGroups(1));
        control.injectFaults(faults);
        sleepBetween(1000, 6000);
        control.healFaults(faults);
        control.runTopologyCommand("wait");
    }

    private void holdFaults(List<Fault> faults) throws IOException, InterruptedException {
        control.injectFaults(faults);
        sleepBetween(5000, 12_000);
    }

    /** Holds faults that take at most two groups down, so that every servable request must succeed. */
    private void holdToleratedFaults(List<Fault> faults) throws IOException, InterruptedException {
        control.injectFaults(faults);
        checker.recordWindow(control.getState(), true, () -> sleepBetween(5000, 12_000));
    }

    /** Keeps the active faults for a random time, and records a window for what remains after the detection time. */
    private void recordFaultsBetween(int minMillis, int maxMillis, boolean promisesAvailability)
            throws IOException, InterruptedException {
        long durationMicros = TimeUnit.MILLISECONDS.toMicros(random.nextInt(minMillis, maxMillis));
        if (durationMicros <= Window.DETECTION_MICROS) {
            TimeUnit.MICROSECONDS.sleep(durationMicros);
        } else {
            checker.recordWindow(
                    control.getState(),
                    promisesAvailability,
                    () -> TimeUnit.MICROSECONDS.sleep(durationMicros - Window.DETECTION_MICROS));
        }
    }

    private void sleepBetween(int minMillis, int maxMillis) throws InterruptedException {
        Thread.sleep(random.nextInt(minMillis, maxMillis));
    }

    private NodeInfo chooseNode() throws IOException {
        return chooseElement(control.listMembers().stream()
                .filter(node -> !node.site().equals(allSites.getLast()))
                .toList());
    }

    /** Chooses the replicas of a random key, none of which is at the last site unless every key has one there. */
    private ShardScenarioRunner chooseShard() throws IOException {
        ClusterMap map = cluster.getMap();
        List<Key> keys = chooseElements(probe.listKeys(), Integer.MAX_VALUE);
        List<Integer> replicaIds = keys.stream()
                .map(key -> ClusterProbe.listReplicaIds(map, key))
                .filter(ids ->
                        ids.stream().noneMatch(id -> map.getSiteOf(id).name().equals(allSites.getLast())))
                .findFirst()
                .orElse(ClusterProbe.listReplicaIds(map, keys.getFirst()));
        List<NodeInfo> replicas = control.listMembers().stream()
                .filter(node -> replicaIds.contains(node.id()))
                .toList();
        List<Key> heldKeys = keys.stream()
                .filter(key -> ClusterProbe.listReplicaIds(map, key).equals(replicaIds))
                .sorted()
                .toList();
        return new ShardScenarioRunner(control, random, chooseElements(replicas, replicas.size()), heldKeys);
    }

    /** Returns distinct groups, with a probability that is proportional to their number of sites. */
    private List<String> chooseGroups(int count) {
        List<String> weighted = sitesByGroup.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream().map(_ -> entry.getKey()))
                .toList();
        return chooseElements(weighted, weighted.size()).stream()
                .distinct()
                .limit(count)
                .toList();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private <T> List<T> chooseElements(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.stream().limit(count).toList();
    }

    /** Cuts the first half of {@code sites} off from the second. */
    private static List<Fault> createSplit(List<String> sites) {
        List<String> targets = sites.stream().map(site -> "site:" + site).toList();
        String[] otherSide = targets.subList(targets.size() / 2, targets.size()).toArray(String[]::new);
        return targets.subList(0, targets.size() / 2).stream()
                .map(target -> Fault.of(FaultAction.PARTITION, target, otherSide))
                .toList();
    }

    private static List<Fault> createFaults(FaultAction action, List<String> targets) {
        return targets.stream().map(target -> Fault.of(action, target)).toList();
    }

    static String formatName(NodeInfo node) {
        return node.site() + "/" + node.index();
    }
}
