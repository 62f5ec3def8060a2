package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The steps of which scenarios consist. Each is logged. */
final class FaultControl {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(4);
    private static final int PORTS_PER_NODE = 4;

    private final LocalCluster cluster;
    private final int basePort;
    private final Findings findings;
    private FaultState state = FaultState.NONE;

    FaultControl(LocalCluster cluster, int basePort, Findings findings) {
        this.cluster = cluster;
        this.basePort = basePort;
        this.findings = findings;
    }

    static void logEvent(String text) {
        System.err.println(HistoryClock.formatTime(HistoryClock.readMicros()) + " " + text);
    }

    void injectFaults(List<Fault> faults) throws IOException {
        logEvent("inject " + faults);
        long beginMicros = HistoryClock.readMicros();
        cluster.injectFaults(faults);
        updateState(beginMicros);
    }

    void healFaults(List<Fault> faults) throws IOException {
        checkProcesses();
        logEvent("heal " + faults);
        long beginMicros = HistoryClock.readMicros();
        cluster.healFaults(faults);
        updateState(beginMicros);
    }

    /** Ends the episode. */
    void healAllFaults() throws IOException {
        logEvent("heal all");
        cluster.healAll();
        state = FaultState.NONE;
    }

    FaultState getState() {
        return state;
    }

    private void updateState(long beginMicros) throws IOException {
        var graph = new SiteGraph(cluster.getMap(), cluster.listFaults());
        state = state.applyChange(
                graph.findDownSites(), graph.getFailedLinks(), beginMicros, HistoryClock.readMicros());
    }

    /** Returns the nodes that no topology change has removed. */
    List<NodeInfo> listMembers() throws IOException {
        ClusterMap map = cluster.getMap();
        return cluster.listNodes().stream()
                .filter(node -> map.findNode(node.id()) != null)
                .toList();
    }

    /** Reports each node that has exited although no fault stops it. */
    void checkProcesses() throws IOException {
        ClusterMap map = cluster.getMap();
        Set<Integer> faultedIds = cluster.listFaults().stream()
                .filter(fault -> fault.action().stopsProcess() || fault.action() == FaultAction.DISK_FAILURE)
                .flatMap(fault -> fault.target().findNodes(map).stream())
                .map(Node::id)
                .collect(Collectors.toSet());
        for (NodeInfo node : listMembers()) {
            if (node.state() == NodeInfo.State.STOPPED && !faultedIds.contains(node.id())) {
                logEvent("unexpected exit: " + node.logFile());
                findings.addViolation(Rule.UNEXPECTED_EXIT, HistoryClock.readMicros(), "see " + node.logFile());
            }
        }
    }

    /** Runs a topology command that creates one node at {@code site}. */
    void runAddingCommand(String site, String... arguments) throws IOException, InterruptedException {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        if (basePort != 0) {
            allArguments.add(String.format(
                    Locale.ROOT,
                    "--address=%s=127.0.0.1:%d",
                    site,
                    basePort + PORTS_PER_NODE * cluster.listNodes().size()));
        }
        runTopologyCommand(allArguments.toArray(String[]::new));
    }

    void runTopologyCommand(String... arguments) throws IOException, InterruptedException {
        runCommand("topology", arguments);
    }

    /** Runs the command {@code name} of {@code causalkv} as an operator would, and throws if it fails. */
    void runCommand(String name, String... arguments) throws IOException, InterruptedException {
        List<String> commandLine = new ArrayList<>(List.of(name));
        commandLine.addAll(List.of(arguments));
        commandLine.add("--directory=" + cluster.getDirectory());
        runCommandLine(commandLine);
    }

    /** As {@link #runCommand}, for a command that does not use this cluster. */
    void runCommandLine(List<String> arguments) throws IOException, InterruptedException {
        String description = String.join(" ", arguments);
        logEvent(description);
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("causalkv.home"), "bin", "jvm.options"),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "io.causalkv.cli.CausalKvCommand"));
        command.addAll(arguments);
        Path logFile = cluster.getDirectory().resolve("commands.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        try {
            if (!process.waitFor(COMMAND_TIMEOUT) || process.exitValue() != 0) {
                throw new IOException("'%s' failed or timed out; see %s".formatted(description, logFile));
            }
        } finally {
            process.destroyForcibly();
        }
    }
}
