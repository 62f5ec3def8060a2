package io.causalkv.audit.fault;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs the scenarios that affect the disks of all replicas of one shard.
 *
 * @param replicas in random order
 * @param keys the audit's keys on these replicas, in the order of the store
 */
record ShardScenarioRunner(FaultControl control, Random random, List<NodeInfo> replicas, List<Key> keys) {
    /**
     * Makes one replica the only second copy of the others' writes, and wipes it as they lose power. An origin's log is
     * then the only copy of its last acknowledged writes, and may lack their decisions.
     */
    void runOriginPowerLoss() throws IOException, InterruptedException {
        List<NodeInfo> origins = replicas.subList(1, replicas.size());
        String[] originTargets =
                origins.stream().map(ShardScenarioRunner::formatTarget).toArray(String[]::new);
        control.injectFaults(Stream.of(originTargets)
                .map(target -> Fault.of(FaultAction.PARTITION, target, originTargets))
                .toList());
        Thread.sleep(random.nextInt(200, 500));
        if (random.nextBoolean()) {
            // An origin with a stalled disk answers the writes in flight, and logs none of their decisions.
            control.injectFaults(createFaults(FaultAction.DISK_STALL, origins));
            Thread.sleep(300);
        }
        control.injectFaults(createWipeAndFaults(FaultAction.POWER_LOSS));
        Thread.sleep(random.nextInt(4000));
    }

    /** Starts all replicas with empty data directories, and then with their own, one at a time. */
    void runMissingVolumes() throws IOException, InterruptedException {
        List<Fault> kills = createFaults(FaultAction.KILL, replicas);
        control.injectFaults(kills);
        for (NodeInfo node : replicas) {
            Files.move(Path.of(node.dataDirectory()), getVolumeDirectory(node));
        }
        control.healFaults(kills);
        Thread.sleep(random.nextInt(8000, 14_000));
        for (NodeInfo node : replicas) {
            Thread.sleep(random.nextInt(1000, 8000));
            List<Fault> wipe = createFaults(FaultAction.WIPE, List.of(node));
            control.injectFaults(wipe);
            FaultControl.logEvent("remount " + node.dataDirectory());
            Files.move(getVolumeDirectory(node), Path.of(node.dataDirectory()));
            control.healFaults(wipe);
        }
    }

    /** Wipes one replica, and flips a bit in a table of two others, in different keys. */
    void runDamagedTables() throws IOException {
        control.injectFaults(createWipeAndFaults(FaultAction.KILL));
        flipBit(replicas.get(1), keys.get(keys.size() / 8));
        flipBit(replicas.get(2), keys.get(keys.size() * 7 / 8));
    }

    /** Damages the largest table that has the partition of {@code key}, because its blocks span the fewest keys. */
    private static void flipBit(NodeInfo node, Key key) throws IOException {
        String partitionKey = new String(key.getPartitionKey(), StandardCharsets.ISO_8859_1);
        Pattern pattern = Pattern.compile(Pattern.quote(partitionKey) + "\\D");
        for (Path table : listTablesByDescendingSize(node)) {
            byte[] contents = Files.readAllBytes(table);
            Matcher matcher = pattern.matcher(new String(contents, StandardCharsets.ISO_8859_1));
            if (matcher.find()) {
                contents[matcher.start()] ^= 1;
                Files.write(table, contents);
                FaultControl.logEvent("flip a bit of %s in %s".formatted(partitionKey, table));
                return;
            }
        }
        FaultControl.logEvent("no table in %s has %s yet".formatted(node.dataDirectory(), partitionKey));
    }

    private static List<Path> listTablesByDescendingSize(NodeInfo node) throws IOException {
        try (Stream<Path> files = Files.walk(Path.of(node.dataDirectory()))) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                    .toList();
        }
    }

    /** Returns a wipe of the first replica, and {@code action} for each other. */
    private List<Fault> createWipeAndFaults(FaultAction action) {
        List<Fault> faults = new ArrayList<>(createFaults(FaultAction.WIPE, replicas.subList(0, 1)));
        faults.addAll(createFaults(action, replicas.subList(1, replicas.size())));
        return faults;
    }

    private static List<Fault> createFaults(FaultAction action, List<NodeInfo> nodes) {
        return nodes.stream().map(node -> Fault.of(action, formatTarget(node))).toList();
    }

    private static String formatTarget(NodeInfo node) {
        return "node:" + ScenarioRunner.formatName(node);
    }

    private static Path getVolumeDirectory(NodeInfo node) {
        return Path.of(node.dataDirectory()).resolveSibling("unmounted-volume");
    }
}
