package io.causalkv.cluster;

import io.causalkv.cluster.ClusterState.LocalNode;
import io.causalkv.cluster.ClusterState.NodeProcess;
import io.causalkv.storage.io.Disk;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Starts, signals and stops node processes, and records them in the {@link ClusterState}. */
final class ProcessController {
    private static final String MAIN_CLASS = "io.causalkv.server.NodeMain";
    private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);

    /** Set by {@code bin/causalkv} if there is an ahead-of-time cache for this JDK and class path. */
    private static final String AOT_CACHE_PROPERTY = "causalkv.aot.cache";

    /** The JVM refuses these options together with an ahead-of-time cache. */
    private static final Pattern CLASS_SHARING_OPTION = Pattern.compile("-Xshare|Archive|ClassList|-XX:AOT");

    /** The kernel sends the parent-death signal when the forking <em>thread</em> exits, so this one never does. */
    private static final Executor FORKING_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("node-launcher").daemon().factory());

    private final ClusterDirectory directory;
    private final boolean detached;

    ProcessController(ClusterDirectory directory, boolean detached) {
        this.directory = directory;
        this.detached = detached;
    }

    /** Starts those of the nodes that have no process, and does not wait for them. */
    void startNodes(ClusterState state, Collection<Integer> nodeIds) throws IOException {
        writeJvmOptionsFile();
        for (int nodeId : nodeIds) {
            if (!state.isRunning(nodeId)) {
                LocalNode local = state.getNode(nodeId);
                ProcessIdentity identity = ProcessIdentity.findProcess(
                                (int) forkProcess(local).pid())
                        .orElse(null);
                if (identity == null) {
                    throw directory.createNodeFailure(local, "exited");
                }
                NodeProcess previous = state.processes().get(nodeId);
                long earlierCpuNanos = previous == null ? 0 : previous.getTotalCpuNanos();
                state.processes().put(nodeId, new NodeProcess(identity, earlierCpuNanos, 0));
                directory.writeState(state);
            }
        }
    }

    /** Suspends the nodes in the same instant, and returns when none of their threads runs. */
    void suspendNodes(ClusterState state, Collection<Integer> nodeIds) throws IOException {
        List<ProcessIdentity> processes = state.findLiveProcesses(nodeIds);
        Signal.STOP.sendTo(processes);
        waitForSignal(() -> processes.stream().allMatch(process -> process.isSuspended() || !process.isAlive()));
    }

    void resumeNodes(ClusterState state, Collection<Integer> nodeIds) throws IOException {
        Signal.CONTINUE.sendTo(state.findLiveProcesses(nodeIds));
    }

    /** Kills the nodes, and returns when they have released their files and ports. */
    void killNodes(ClusterState state, Collection<Integer> nodeIds) throws IOException {
        List<ProcessIdentity> processes = state.findLiveProcesses(nodeIds);
        state.sampleCpuTimes();
        Signal.KILL.sendTo(processes);
        waitForSignal(() -> processes.stream().noneMatch(ProcessIdentity::isAlive));
    }

    /** Shuts the nodes down gracefully, and kills those that take too long. */
    void terminateNodes(ClusterState state, Collection<Integer> nodeIds) throws IOException {
        List<ProcessIdentity> processes = state.findLiveProcesses(nodeIds);
        Signal.TERMINATE.sendTo(processes);
        Signal.CONTINUE.sendTo(processes);
        Polling.waitUntil(
                () -> {
                    state.sampleCpuTimes();
                    return processes.stream().noneMatch(ProcessIdentity::isAlive);
                },
                GRACEFUL_STOP_TIMEOUT);
        killNodes(state, nodeIds);
    }

    /** Gives the nodes the options that {@code bin/causalkv node} uses. */
    private void writeJvmOptionsFile() throws IOException {
        var contents = new ByteArrayOutputStream();
        for (String name : List.of("jvm.options", "node.options")) {
            try (InputStream options = Objects.requireNonNull(getClass().getResourceAsStream(name))) {
                options.transferTo(contents);
            }
        }
        Disk.replaceFile(directory.getJvmOptionsFile(), contents.toByteArray());
    }

    private static void waitForSignal(Polling.Condition condition) throws IOException {
        if (!Polling.waitUntil(condition, SIGNAL_TIMEOUT)) {
            throw new IOException(String.format(
                    Locale.ROOT, "a node did not react to a signal within %d s", SIGNAL_TIMEOUT.toSeconds()));
        }
    }

    private Process forkProcess(LocalNode local) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(createCommand(local))
                .directory(directory.getNodeDirectory(local).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(directory.getLogFile(local).toFile()));
        // The environment that bin/causalkv gives a node, for callers that it did not start.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        builder.environment().put("LANGUAGE", "en");
        try {
            return CompletableFuture.supplyAsync(() -> startProcess(builder), FORKING_THREAD)
                    .join();
        } catch (CompletionException e) {
            throw new IOException("cannot start node %s: %s".formatted(local.getName(), e.getMessage()), e);
        }
    }

    private static Process startProcess(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new CompletionException(e.getMessage(), e);
        }
    }

    /** Each of the util-linux programs in the command replaces itself with the next, so the pid is the JVM's. */
    private List<String> createCommand(LocalNode local) {
        // A session of its own keeps the terminal's signals from the node.
        List<String> command = new ArrayList<>(List.of("setsid"));
        if (!detached) {
            // Unlike a shutdown hook, this also works if the parent gets SIGKILL or the node is suspended.
            command.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
        }
        if (!local.cpuList().isEmpty()) {
            command.addAll(List.of("taskset", "--cpu-list", local.cpuList()));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + directory.getJvmOptionsFile());
        String aotCache = System.getProperty(AOT_CACHE_PROPERTY);
        if (aotCache != null && local.jvmOptions().stream().noneMatch(CLASS_SHARING_OPTION.asPredicate())) {
            command.add("-XX:AOTCache=" + aotCache);
            command.addAll(readAotOptions());
        }
        command.addAll(local.jvmOptions());
        command.addAll(List.of("-cp", getAbsoluteClassPath(), MAIN_CLASS));
        command.add(directory.getConfigFile(local).toString());
        return command;
    }

    private static List<String> readAotOptions() {
        try (InputStream options = Objects.requireNonNull(ProcessController.class.getResourceAsStream("aot.options"))) {
            return new String(options.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
