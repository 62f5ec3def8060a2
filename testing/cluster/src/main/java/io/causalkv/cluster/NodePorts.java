package io.causalkv.cluster;

import io.causalkv.server.config.NodeConfig;
import io.causalkv.topology.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A node has four consecutive ports: native, RESP, HTTP and control. Finds unused ones on the loopback address. */
public final class NodePorts {
    public static final int PORTS_PER_NODE = 4;
    public static final int DEFAULT_BASE_PORT = 7400;

    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int DEFAULT_END_PORT = 32_768;
    private static final int MIN_END_PORT = 4096;
    private static final int MAX_ATTEMPTS = 200;

    private NodePorts() {}

    /** Returns whether the ports of {@code nodeCount} nodes from {@code basePort} are unused. */
    public static boolean isRangeFree(int basePort, int nodeCount) {
        return findUsedPort(basePort, nodeCount).isEmpty();
    }

    /** Returns the first port of an unused range. It is random, so that concurrent callers rarely collide. */
    public static int findFreeRange(int nodeCount) throws IOException {
        int endPort = Files.isReadable(EPHEMERAL_RANGE_FILE)
                ? computeEndPort(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst())
                : DEFAULT_END_PORT;
        int firstPort = endPort * 5 / 8;
        int endBasePort = endPort - nodeCount * PORTS_PER_NODE;
        for (int attempt = 0; attempt < MAX_ATTEMPTS && endBasePort > firstPort; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(firstPort, endBasePort);
            if (isRangeFree(basePort, nodeCount)) {
                return basePort;
            }
        }
        throw new IOException(String.format(Locale.ROOT, "found no free range of ports for %d nodes", nodeCount));
    }

    /** Stays below the ephemeral range, in which an outgoing connection could take the port of a node that is down. */
    static int computeEndPort(String ephemeralRange) {
        int firstEphemeralPort = Integer.parseInt(ephemeralRange.split("\\s", 2)[0]);
        return firstEphemeralPort < MIN_END_PORT ? DEFAULT_END_PORT : Math.min(firstEphemeralPort, DEFAULT_END_PORT);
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
        return createAddress(host, port, 0);
    }

    /** Returns the address of the node at {@code nodeOffset} in the range that starts at {@code basePort}. */
    public static NodeAddress createAddress(String host, int basePort, int nodeOffset) {
        int port = basePort + nodeOffset * PORTS_PER_NODE;
        return new NodeAddress(host, port, port + 1, port + 2, port + 3);
    }

    private static OptionalInt findUsedPort(int basePort, int nodeCount) {
        return IntStream.range(basePort, basePort + nodeCount * PORTS_PER_NODE)
                .filter(port -> !canBind(port))
                .findFirst();
    }

    private static boolean canBind(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(NodeConfig.DEFAULT_LISTEN_ADDRESS), port));
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }
}
