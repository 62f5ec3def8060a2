package io.causalkv.server.emulation;

import io.causalkv.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves TCP ports on the loopback address, for clusters that share a machine.
 *
 * <p>A port is unbound until its node has started, and while the node is down. So that nobody else chooses it then, the
 * reserving process holds the UDP port of the same number until it exits.
 */
public final class FreePorts {
    private static final InetAddress ADDRESS = InetAddress.ofLiteral(NodeConfig.DEFAULT_LISTEN_ADDRESS);
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int DEFAULT_END_PORT = 32_768;
    private static final int MIN_END_PORT = 4096;
    private static final int MAX_ATTEMPTS = 200;

    /** Keeps the sockets reachable, because the garbage collector would close them. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private FreePorts() {}

    public static int reservePort() {
        try {
            return reserveRange(1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the first of {@code portCount} consecutive ports. */
    public static int reserveRange(int portCount) throws IOException {
        int endPort = Files.isReadable(EPHEMERAL_RANGE_FILE)
                ? computeEndPort(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst())
                : DEFAULT_END_PORT;
        int firstPort = endPort * 5 / 8;
        int endBasePort = endPort - portCount;
        for (int attempt = 0; attempt < MAX_ATTEMPTS && endBasePort > firstPort; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(firstPort, endBasePort);
            if (tryReserveRange(basePort, portCount)) {
                return basePort;
            }
        }
        throw new IOException("found no range of " + portCount + " free ports");
    }

    public static boolean canBind(int port) {
        try (var _ = new ServerSocket(port, 1, ADDRESS)) {
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    /** Stays below the ephemeral range, in which an outgoing connection could take the port of a node that is down. */
    static int computeEndPort(String ephemeralRange) {
        int firstEphemeralPort = Integer.parseInt(ephemeralRange.split("\\s", 2)[0]);
        return firstEphemeralPort < MIN_END_PORT ? DEFAULT_END_PORT : Math.min(firstEphemeralPort, DEFAULT_END_PORT);
    }

    static synchronized boolean tryReserveRange(int basePort, int portCount) {
        var sockets = new ArrayList<DatagramSocket>();
        boolean isFree;
        try {
            for (int port = basePort; port < basePort + portCount; port++) {
                sockets.add(new DatagramSocket(port, ADDRESS));
            }
            isFree = IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::canBind);
        } catch (SocketException alreadyReserved) {
            isFree = false;
        }
        sockets.forEach(isFree ? RESERVATIONS::add : DatagramSocket::close);
        return isFree;
    }
}
