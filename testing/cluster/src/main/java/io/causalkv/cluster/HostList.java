package io.causalkv.cluster;

import io.causalkv.core.map.Site;
import io.causalkv.storage.io.TextFile;
import io.causalkv.topology.HostNames;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A hosts file: one line {@code SITE HOST[:PORT]} for each node, with {@code #} comments. */
public final class HostList {
    private static final Pattern LINE_SYNTAX = Pattern.compile(
            "(?<site>\\S+)\\s+(?:(?<host>[\\w.-]+)|\\[(?<ipv6>[0-9a-fA-F:.]+)])(?::(?<port>\\d{1,5}))?");

    private final Topology topology;
    private final int basePort;
    private final Map<Site, List<NodeAddress>> addressesBySite = new HashMap<>();
    private final Map<String, NavigableSet<Integer>> firstPortsByHost = new HashMap<>();
    private final Map<String, NavigableSet<String>> siteNamesByHost = new TreeMap<>();

    private HostList(Topology topology, int basePort) {
        this.topology = topology;
        this.basePort = basePort;
    }

    /**
     * Reads a file that lists at least one node for every site of {@code topology}.
     *
     * @param basePort the port of a host's first node, unless its line gives one; further nodes take the next ports
     */
    public static HostList readFile(Path file, Topology topology, int basePort) throws IOException {
        var hosts = new HostList(topology, basePort);
        List<String> lines = TextFile.readText(file).lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replaceAll("#.*", "").strip();
            try {
                if (!line.isEmpty()) {
                    hosts.addNode(line);
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        String.format(Locale.ROOT, "%s:%d: %s", file, index + 1, e.getMessage()), e);
            }
        }
        for (Site site : topology.sites()) {
            if (hosts.getAddresses(site).isEmpty()) {
                throw new IllegalArgumentException(
                        "%s: site %s has 0 nodes; a new cluster needs one at every site".formatted(file, site.name()));
            }
        }
        return hosts;
    }

    /** Describes each host that has nodes of several sites, other than a loopback address. */
    public List<String> listWarnings() {
        return siteNamesByHost.entrySet().stream()
                .filter(entry -> entry.getValue().size() > 1 && !HostNames.isLoopback(entry.getKey()))
                .map(entry -> "host %s has nodes of the sites %s, so it can hold both copies of an acknowledged write"
                        .formatted(entry.getKey(), entry.getValue()))
                .toList();
    }

    Topology getTopology() {
        return topology;
    }

    List<NodeAddress> getAddresses(Site site) {
        return addressesBySite.getOrDefault(site, List.of());
    }

    private void addNode(String line) {
        Matcher matcher = LINE_SYNTAX.matcher(line);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected SITE HOST[:PORT], found '%s'".formatted(line));
        }
        Site site = topology.getSite(matcher.group("site"));
        String host = HostNames.normalizeNodeHost(matcher.group(matcher.group("host") != null ? "host" : "ipv6"));
        siteNamesByHost.computeIfAbsent(host, _ -> new TreeSet<>()).add(site.name());
        NavigableSet<Integer> firstPorts = firstPortsByHost.computeIfAbsent(host, _ -> new TreeSet<>());
        int nextPort = firstPorts.isEmpty() ? basePort : firstPorts.last() + NodePorts.PORTS_PER_NODE;
        int port = matcher.group("port") == null ? nextPort : Integer.parseInt(matcher.group("port"));
        NodePorts.checkRangeIsValid(port, 1);
        if (!firstPorts
                .subSet(port - NodePorts.PORTS_PER_NODE, false, port + NodePorts.PORTS_PER_NODE, false)
                .isEmpty()) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "the four ports from %s:%d overlap those of an earlier node", host, port));
        }
        firstPorts.add(port);
        addressesBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(NodePorts.createAddress(host, port, 0));
    }
}
