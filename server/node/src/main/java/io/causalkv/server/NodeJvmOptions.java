package io.causalkv.server;

import io.causalkv.server.config.HostShare;
import io.causalkv.server.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Prints a node's JVM options on three lines: those of the heap, the collector and the compiler. The only argument is the
 * configuration file. {@code bin/causalkv} runs this before the node, because a running JVM can change none of them.
 */
public final class NodeJvmOptions {
    private NodeJvmOptions() {}

    public static void main(String[] arguments) throws IOException {
        HostShare share = HostShare.readShare(NodeConfigFile.readConfig(Path.of(arguments[0])));
        // A node that is pinned or has a CPU quota does not share those CPUs with all of the host's nodes.
        var wholeHost = new HostShare(share.memoryBytes(), countHostCores(), share.nodeCount());
        System.out.println(HostShare.formatHeapOption(share.computeHeapBytes()));
        System.out.println(String.join(" ", share.createCollectorOptions()));
        System.out.println(String.join(" ", wholeHost.createCompilerOptions()));
    }

    private static int countHostCores() throws IOException {
        return (int) Files.readAllLines(Path.of("/proc/stat")).stream()
                .filter(line -> line.matches("cpu\\d+ .*"))
                .count();
    }
}
