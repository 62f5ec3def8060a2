package io.causalkv.server;

import io.causalkv.server.config.HostShare;
import io.causalkv.server.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Prints the JVM options of a node's heap and collector on one line, the heap first. The only argument is the configuration
 * file. {@code bin/causalkv} runs this before the node, because a running JVM can change neither.
 */
public final class NodeJvmOptions {
    private NodeJvmOptions() {}

    public static void main(String[] arguments) throws IOException {
        HostShare share = HostShare.readShare(NodeConfigFile.readConfig(Path.of(arguments[0])));
        System.out.println(HostShare.formatHeapOption(share.computeHeapBytes()) + " "
                + String.join(" ", share.createCollectorOptions()));
    }
}
