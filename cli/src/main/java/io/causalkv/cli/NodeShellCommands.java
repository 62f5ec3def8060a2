package io.causalkv.cli;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Runs the shell command of an {@code --exec} option. */
final class NodeShellCommands {
    private NodeShellCommands() {}

    /** Runs {@code command} once for each of {@code nodes}, concurrently. Throws unless all runs succeed. */
    static void runCommands(String command, ClusterMap map, List<Node> nodes) throws IOException {
        List<Process> processes = new ArrayList<>();
        for (Node node : nodes) {
            // The command's output goes to standard error, which keeps standard output for the result.
            var builder = new ProcessBuilder("/bin/sh", "-c", "exec </dev/null >&2\n" + command).inheritIO();
            builder.environment()
                    .putAll(Map.of(
                            "CAUSALKV_HOST", node.host(),
                            "CAUSALKV_NODE", map.getSiteOf(node.id()).name() + "-" + node.index(),
                            "CAUSALKV_NODE_ID", Integer.toString(node.id())));
            processes.add(builder.start());
        }
        try {
            for (int index = 0; index < processes.size(); index++) {
                int exitStatus = processes.get(index).waitFor();
                if (exitStatus != 0) {
                    throw new IOException(String.format(
                            Locale.ROOT,
                            "the --exec command exited with status %d for host %s",
                            exitStatus,
                            nodes.get(index).host()));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the --exec command");
        }
    }
}
