package io.causalkv.cluster;

import io.causalkv.server.emulation.FreePorts;
import io.causalkv.topology.HostNames;
import io.causalkv.topology.NodeAddress;
import java.io.IOException;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** A node has four consecutive ports: native, RESP, HTTP and control. Finds unused ones on the loopback address. */
public final class NodePorts {
    public static final int PORTS_PER_NODE = 4;
    public static final int DEFAULT_BASE_PORT = 7400;

    private NodePorts() {}

    /** Returns whether the ports of {@code nodeCount} nodes from {@code basePort} are unused. */
    public static boolean isRangeFree(int basePort, int nodeCount) {
        return findUsedPort(basePort, nodeCount).isEmpty();
    }

    /** Returns the first port of an unused range, which stays reserved until this process exits. */
    public static int findFreeRange(int nodeCount) throws IOException {
        return FreePorts.reserveRange(nodeCount * PORTS_PER_NODE);
    }

    static void checkRangeIsValid(int basePort, int nodeCount) {
        long lastPort = basePort + (long) nodeCount * PORTS_PER_NODE - 1;
        if (basePort < 1 || lastPort > 65_535) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "ports %d to %d are not all in [1, 65535]", basePort, lastPort));
        }
    }

    static void checkRangeIsFree(int basePort, int nodeCount) throws IOException {
        checkRangeIsValid(basePort, nodeCount);
        OptionalInt usedPort = findUsedPort(basePort, nodeCount);
        if (usedPort.isPresent()) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "port %d is in use or not permitted; the cluster needs ports %d to %d",
                    usedPort.getAsInt(),
                    basePort,
                    basePort + nodeCount * PORTS_PER_NODE - 1));
        }
    }

    /** Returns the address of a node whose native port is {@code port}. */
    public static NodeAddress createAddress(String host, int port) {
        checkRangeIsValid(port, 1);
        return createAddress(HostNames.normalizeNodeHost(host), port, 0);
    }

    /** Returns the address of the node at {@code nodeOffset} in the range that starts at {@code basePort}. */
    public static NodeAddress createAddress(String host, int basePort, int nodeOffset) {
        int port = basePort + nodeOffset * PORTS_PER_NODE;
        return new NodeAddress(host, port, port + 1, port + 2, port + 3);
    }

    private static OptionalInt findUsedPort(int basePort, int nodeCount) {
        return IntStream.range(basePort, basePort + nodeCount * PORTS_PER_NODE)
                .filter(port -> !FreePorts.canBind(port))
                .findFirst();
    }
}
