package io.causalkv.audit.fault;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;

/** Runs the scenarios in which a node copies shards, slowly enough that faults interrupt it. */
record CopyScenarioRunner(FaultControl control, Random random, Path directory) {
    private static final List<FaultAction> INTERRUPTIONS =
            List.of(FaultAction.KILL, FaultAction.POWER_LOSS, FaultAction.PARTITION);
    private static final List<String> KEYSPACES = List.of("listings", "carts", "messages", "orders");
    private static final int FILLER_ITEM_COUNT = 8000;
    private static final int FILLER_VALUE_BYTES = 3000;
    private static final int INTERRUPTION_COUNT = 3;
    private static final int LOG_BLOCK_BYTES = 4096;

    void runInterruptedCopy(Scenario scenario, NodeInfo node) throws IOException, InterruptedException {
        importFiller();
        control.runTopologyCommand("set-copy-rate", "1");
        NodeInfo receiver = node;
        if (scenario == Scenario.INTERRUPTED_MOVE) {
            control.runAddingCommand(node.site(), "replace-node", ScenarioRunner.formatName(node), "--no-wait");
            receiver = control.listMembers().getLast();
        } else {
            damageDisk(scenario, node);
        }
        for (int index = 0; index < INTERRUPTION_COUNT; index++) {
            Thread.sleep(random.nextInt(3000, 7000));
            List<NodeInfo> members = control.listMembers();
            NodeInfo target = random.nextBoolean() ? receiver : members.get(random.nextInt(members.size()));
            List<Fault> faults = createFaults(INTERRUPTIONS.get(random.nextInt(INTERRUPTIONS.size())), target);
            control.injectFaults(faults);
            Thread.sleep(random.nextInt(3000));
            control.healFaults(faults);
        }
        control.runTopologyCommand("wait");
        control.runTopologyCommand("set-copy-rate", "250");
    }

    private void damageDisk(Scenario scenario, NodeInfo node) throws IOException, InterruptedException {
        List<Fault> faults = createFaults(
                switch (scenario) {
                    case INTERRUPTED_WIPE -> FaultAction.WIPE;
                    case INTERRUPTED_ROLLBACK -> FaultAction.DISK_ROLLBACK;
                    default -> FaultAction.KILL;
                },
                node);
        control.injectFaults(faults);
        if (scenario == Scenario.INTERRUPTED_LOG_REPAIR) {
            damageLog(node);
        }
        Thread.sleep(random.nextInt(1000, 8000));
        control.healFaults(faults);
    }

    /** Flips a bit in every 16th block of the log files, unless its byte is zero, as unused space is. */
    private static void damageLog(NodeInfo node) throws IOException {
        try (Stream<Path> files = Files.list(Path.of(node.dataDirectory(), "storage", "log"))) {
            for (Path path :
                    files.filter(file -> file.toString().endsWith(".log")).toList()) {
                try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                    for (long offset = LOG_BLOCK_BYTES + 40; offset < file.length(); offset += 16 * LOG_BLOCK_BYTES) {
                        file.seek(offset);
                        int value = file.read();
                        if (value != 0) {
                            file.seek(offset);
                            file.write(value ^ 1);
                        }
                    }
                }
            }
        }
    }

    /** Imports incompressible items once, among which the hashes of the audit's keys are spread. */
    private void importFiller() throws IOException, InterruptedException {
        Path file = directory.resolve("filler.jsonl");
        if (Files.exists(file)) {
            return;
        }
        byte[] value = new byte[FILLER_VALUE_BYTES];
        try (Writer writer = Files.newBufferedWriter(file)) {
            for (int index = 0; index < FILLER_ITEM_COUNT; index++) {
                random.nextBytes(value);
                writer.write(String.format(
                        Locale.ROOT,
                        "{\"key\":\"%s/filler%d\",\"value_base64\":\"%s\"}%n",
                        KEYSPACES.get(index % KEYSPACES.size()),
                        index,
                        Base64.getEncoder().encodeToString(value)));
            }
        }
        control.runCommand("import", file.toString(), "--progress-directory=" + directory);
    }

    private static List<Fault> createFaults(FaultAction action, NodeInfo node) {
        return List.of(Fault.of(action, "node:" + ScenarioRunner.formatName(node)));
    }
}
