package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Draws the faults of the scenarios in which availability is checked. */
final class OutageGenerator {
    private record Link(int senderId, int receiverId) {}

    private final SeededRandom random;
    private final ClusterMap map;
    private final long firstStartMicros;
    private final List<List<Site>> groups;

    OutageGenerator(SeededRandom random, ClusterMap map, long firstStartMicros, List<List<Site>> groups) {
        this.random = random;
        this.map = map;
        this.firstStartMicros = firstStartMicros;
        this.groups = groups;
    }

    List<Fault> drawTwoGroupOutage(long staggerMicros) {
        List<List<Site>> failed = random.drawSample(groups, 2);
        long startMicros = firstStartMicros + random.nextLong(SECOND);
        long durationMicros = random.drawBetween(6 * SECOND, 9 * SECOND);
        if (staggerMicros == 0 && random.drawChance(0.25)) {
            // The two groups still reach each other.
            Scope both = Scope.ofSites(failed.stream().flatMap(List::stream).toList());
            return List.of(new Fault(
                    LinkAction.dropMessages(both.invertScope(), Direction.BOTH), both, startMicros, durationMicros));
        }
        return List.of(
                drawOutage(failed.getFirst(), startMicros, staggerMicros + durationMicros),
                drawOutage(failed.getLast(), startMicros + staggerMicros, durationMicros));
    }

    List<Fault> drawRollingOutage() {
        List<Fault> faults = new ArrayList<>();
        long[] nextStartMicros = {firstStartMicros, firstStartMicros + random.drawBetween(SECOND, 5 * SECOND)};
        for (List<Site> group : random.drawSample(groups, 4)) {
            int slot = faults.size() % 2;
            faults.add(drawOutage(group, nextStartMicros[slot], random.drawBetween(4 * SECOND, 8 * SECOND)));
            nextStartMicros[slot] = faults.getLast().getEndMicros() + random.nextLong(2 * SECOND);
        }
        return faults;
    }

    List<Fault> drawShardOutage() {
        long startMicros = firstStartMicros + random.nextLong(SECOND);
        long durationMicros = random.drawBetween(7 * SECOND, 10 * SECOND);
        return map.getShards().getFirst().members().stream()
                .map(member -> drawOutage(List.of(map.getSiteOf(member.nodeId())), startMicros, durationMicros))
                .toList();
    }

    List<Fault> drawLargeClusterOutage() {
        List<Fault> faults = new ArrayList<>();
        long outageStartMicros = firstStartMicros + 8 * SECOND;
        long outageMicros = 8 * SECOND;
        for (Node node : random.drawSample(map.getNodes(), 1 + map.getNodes().size() / 100)) {
            long startMicros = firstStartMicros + random.nextLong(4 * SECOND);
            faults.add(new Fault(
                    NodeAction.POWER_LOSS,
                    Scope.ofNodes(node.id()),
                    startMicros,
                    outageStartMicros + outageMicros - startMicros));
        }
        groups.stream()
                .filter(group -> group.size() > 1)
                .forEach(group -> faults.add(drawOutage(group, outageStartMicros, outageMicros)));
        return faults;
    }

    /** 1% of the nodes are dead, and half as many have a slow disk, until the second of the large groups returns. */
    List<Fault> drawRoutineFailures() {
        long rebootMicros = firstStartMicros + 15 * SECOND;
        long firstHealMicros = rebootMicros + 10 * SECOND;
        long lastHealMicros = firstHealMicros + 60 * SECOND;
        int deadCount = Math.max(1, map.getNodes().size() / 100);
        List<Fault> faults = new ArrayList<>();
        for (Node node : random.drawSample(map.getNodes(), deadCount + Math.ceilDiv(deadCount, 2))) {
            long latencyMicros = random.drawOne(300, 600, 900) * MILLISECOND;
            faults.add(new Fault(
                    faults.size() < deadCount
                            ? NodeAction.POWER_LOSS
                            : new Fault.SlowDisk(latencyMicros, latencyMicros),
                    Scope.ofNodes(node.id()),
                    firstStartMicros,
                    lastHealMicros - firstStartMicros));
        }
        List<List<Site>> largeGroups = random.drawSample(
                groups.stream().filter(group -> group.size() > 1).toList(), 2);
        faults.add(new Fault(
                NodeAction.POWER_LOSS,
                Scope.ofSites(largeGroups.getFirst()),
                rebootMicros,
                firstHealMicros - rebootMicros));
        faults.add(new Fault(
                NodeAction.POWER_LOSS,
                Scope.ofSites(largeGroups.getLast()),
                rebootMicros,
                lastHealMicros - rebootMicros));
        return faults;
    }

    /** 2% of the nodes die at different times. Others restart and pause throughout, except in the two large outages. */
    List<Fault> drawAgedClusterFaults() {
        long outageStartMicros = firstStartMicros + 60 * SECOND;
        long restartMicros = outageStartMicros + 15 * SECOND;
        long endMicros = restartMicros + 12 * SECOND;
        List<Node> nodes = random.drawSample(map.getNodes(), map.getNodes().size());
        List<Node> survivors = nodes.subList(Math.max(1, nodes.size() / 50), nodes.size());
        List<Fault> faults = new ArrayList<>();
        for (Node dead : nodes.subList(0, nodes.size() - survivors.size())) {
            long startMicros = firstStartMicros + random.nextLong(15 * SECOND);
            faults.add(
                    new Fault(NodeAction.POWER_LOSS, Scope.ofNodes(dead.id()), startMicros, endMicros - startMicros));
        }
        for (int second = 0; firstStartMicros + second * SECOND < outageStartMicros; second++) {
            long startMicros = firstStartMicros + second * SECOND;
            faults.add(new Fault(
                    NodeAction.PAUSE,
                    Scope.ofNodes(random.drawElement(survivors).id()),
                    startMicros,
                    300 * MILLISECOND));
            if (second % 10 == 0) {
                faults.add(new Fault(
                        NodeAction.SHUTDOWN,
                        Scope.ofNodes(random.drawElement(survivors).id()),
                        startMicros,
                        3 * SECOND));
            }
        }
        groups.stream()
                .filter(group -> group.size() > 1)
                .forEach(group -> faults.add(drawOutage(group, outageStartMicros, 8 * SECOND)));
        for (Node survivor : survivors) {
            faults.add(new Fault(
                    NodeAction.POWER_LOSS,
                    Scope.ofNodes(survivor.id()),
                    restartMicros,
                    random.drawBetween(SECOND, 5 * SECOND)));
        }
        return faults;
    }

    /** One group returns, and two others fail up to 2 s later. */
    List<Fault> drawOverlappingOutage() {
        List<List<Site>> failed = random.drawSample(groups, 3);
        Fault first = drawOutage(failed.get(0), firstStartMicros, random.drawBetween(2 * SECOND, 5 * SECOND));
        long startMicros = first.getEndMicros() + random.nextLong(random.drawOne(1L, SECOND / 2, 2 * SECOND));
        return List.of(
                first,
                drawOutage(failed.get(1), startMicros, 6 * SECOND),
                drawOutage(failed.get(2), startMicros, 6 * SECOND));
    }

    /** One node or two groups stay down, while some or all other nodes stop and return at different times. */
    List<Fault> drawSurvivorInterruptions() {
        long startMicros = firstStartMicros + random.drawBetween(2 * SECOND, 6 * SECOND);
        long spreadMicros = random.drawOne(1L, SECOND);
        List<Fault> faults = new ArrayList<>();
        for (Node node : random.drawSample(
                map.getNodes(), random.drawOne(1, 2, map.getNodes().size()))) {
            faults.add(new Fault(
                    random.drawOne(
                            NodeAction.KILL,
                            NodeAction.POWER_LOSS,
                            NodeAction.SHUTDOWN,
                            NodeAction.PAUSE,
                            NodeAction.DISK_STALL),
                    Scope.ofNodes(node.id()),
                    startMicros + random.nextLong(spreadMicros),
                    random.drawBetween(400 * MILLISECOND, 5 * SECOND)));
        }
        long durationMicros =
                faults.stream().mapToLong(Fault::getEndMicros).max().orElseThrow() + 6 * SECOND - firstStartMicros;
        if (random.nextBoolean()) {
            faults.add(new Fault(
                    NodeAction.POWER_LOSS,
                    Scope.ofNodes(random.drawElement(map.getNodes()).id()),
                    firstStartMicros,
                    durationMicros));
        } else {
            random.drawSample(groups, 2)
                    .forEach(group -> faults.add(drawOutage(group, firstStartMicros, durationMicros)));
        }
        return faults;
    }

    /**
     * Links between nodes of different sites fail, in one direction or both, sometimes while a group is down. Any two
     * nodes that are up remain connected through at most one relay, so every request must be served.
     */
    List<Fault> drawPartialPartition() {
        long endMicros = firstStartMicros + 8 * SECOND;
        List<Site> failedSites = random.drawChance(0.3) ? random.drawElement(groups) : List.of();
        List<Fault> faults = new ArrayList<>();
        if (!failedSites.isEmpty()) {
            faults.add(drawOutage(failedSites, firstStartMicros + SECOND, endMicros - firstStartMicros - SECOND));
        }
        List<Site> sites = map.getSites().stream()
                .filter(site -> !failedSites.contains(site))
                .toList();
        var failedLinks = new HashSet<Link>();
        long spreadMicros = random.drawOne(1L, 2 * SECOND);
        for (int remaining = random.nextInt(2, sites.size() * sites.size() / 2); remaining > 0; remaining--) {
            List<Site> pair = random.drawSample(sites, 2);
            int senderId = pair.getFirst().id();
            int receiverId = pair.getLast().id();
            Direction direction = random.drawOne(Direction.BOTH, Direction.OUTBOUND);
            var candidate = new HashSet<>(failedLinks);
            candidate.add(new Link(senderId, receiverId));
            if (direction == Direction.BOTH) {
                candidate.add(new Link(receiverId, senderId));
            }
            if (candidate.stream().allMatch(link -> hasRelay(link, sites, candidate))) {
                failedLinks = candidate;
                long startMicros = firstStartMicros + random.nextLong(spreadMicros);
                faults.add(new Fault(
                        LinkAction.dropMessages(selectNodes(receiverId), direction),
                        selectNodes(senderId),
                        startMicros,
                        endMicros - startMicros));
            }
        }
        return faults;
    }

    /** The oracle counts a slow node as down, so it may cause no refusal that a dead one would not. */
    List<Fault> drawSlowNodes() {
        long durationMicros = 20 * SECOND;
        List<Node> nodes = random.drawSample(map.getNodes(), 2);
        List<Fault> faults = new ArrayList<>();
        faults.add(new Fault(drawSlowdown(), Scope.ofNodes(nodes.getFirst().id()), firstStartMicros, durationMicros));
        boolean hasSecondNode = random.nextBoolean();
        if (hasSecondNode) {
            faults.add(new Fault(
                    random.drawOne(NodeAction.POWER_LOSS, drawSlowdown()),
                    Scope.ofNodes(nodes.getLast().id()),
                    firstStartMicros,
                    durationMicros));
        }
        long rebootMicros = firstStartMicros + random.drawBetween(5 * SECOND, 8 * SECOND);
        for (List<Site> group : random.drawSample(groups, random.nextInt(hasSecondNode ? 2 : 3))) {
            faults.add(new Fault(
                    NodeAction.POWER_LOSS, Scope.ofSites(group), rebootMicros, random.drawBetween(SECOND, 7 * SECOND)));
        }
        return faults;
    }

    private Fault.Action drawSlowdown() {
        long latencyMicros = random.drawOne(100, 300, 600, 900, 1500) * MILLISECOND;
        return random.drawOne(
                new Fault.SlowDisk(random.drawOne(1L, latencyMicros), latencyMicros),
                new Fault.BandwidthLimit(random.drawOne(Direction.values()), random.drawOne(500, 2000, 4000, 8000)));
    }

    /** Returns the nodes of a site without its clients. */
    private Scope selectNodes(int siteId) {
        return Scope.ofNodes(map.getNodes().stream()
                .filter(node -> node.siteId() == siteId)
                .mapToInt(Node::id)
                .toArray());
    }

    private static boolean hasRelay(Link link, List<Site> sites, Set<Link> failedLinks) {
        return sites.stream()
                .anyMatch(relay -> !failedLinks.contains(new Link(link.senderId, relay.id()))
                        && !failedLinks.contains(new Link(relay.id(), link.receiverId)));
    }

    /** Returns a fault that takes {@code sites} down: crashed, cut off or stalled. */
    private Fault drawOutage(List<Site> sites, long startMicros, long durationMicros) {
        Scope target = Scope.ofSites(sites);
        Fault.Action action = random.drawOne(
                NodeAction.KILL,
                NodeAction.POWER_LOSS,
                NodeAction.PAUSE,
                NodeAction.DISK_STALL,
                LinkAction.holdMessages(target.invertScope(), Direction.BOTH),
                LinkAction.dropMessages(target.invertScope(), Direction.BOTH),
                LinkAction.dropMessages(target.invertScope(), random.drawOne(Direction.OUTBOUND, Direction.INBOUND)));
        return new Fault(action, target, startMicros, durationMicros);
    }
}
