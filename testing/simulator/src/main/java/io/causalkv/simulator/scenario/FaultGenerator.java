package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Draws the faults of a scenario. */
final class FaultGenerator {
    /** The actions after which a node recovers as from an empty disk. */
    static final List<NodeAction> DISK_ACTIONS =
            List.of(NodeAction.WIPE, NodeAction.OLD_DISK, NodeAction.DAMAGED_LOG, NodeAction.DAMAGED_CHECKPOINT);

    private static final long YEAR_MICROS = 365 * 86_400 * SECOND;
    private static final long FAULT_WINDOW_MICROS = 7 * SECOND;

    private static final List<Class<?>> MESSAGE_TYPES = List.of(
            PeerMessage.class,
            PeerMessage.ShardMessage.class,
            PeerMessage.FrontierMessage.class,
            PeerMessage.Append.class,
            PeerMessage.Acknowledge.class,
            PeerMessage.Status.class,
            PeerMessage.TransferChunk.class,
            PeerMessage.TransferAcknowledge.class,
            PeerMessage.DependencyForwarded.class,
            PeerMessage.MapUpdate.class);

    private final SeededRandom random;
    private final ClusterMap map;
    private final long firstStartMicros;
    private final List<List<Site>> groups;
    /** The only node whose clock may be wrong, so that it is a minority among the peers of every node. */
    private final Scope skewedNode;

    FaultGenerator(SeededRandom random, ClusterMap map, long firstStartMicros) {
        this.random = random;
        this.map = map;
        this.firstStartMicros = firstStartMicros;
        groups = List.copyOf(Topology.fromMap(map).getFailureGroups().values());
        skewedNode = drawNode();
    }

    List<Fault> drawFaults(ScenarioKind kind) {
        List<Fault> faults = new ArrayList<>(drawKindFaults(kind));
        // Most of the other faults would prevent the exclusion.
        if (kind == ScenarioKind.LONG_OUTAGE && random.drawChance(0.6)) {
            return faults;
        }
        if (!kind.isOutage() && random.drawChance(0.4)) {
            faults.add(drawRelayOutage());
        }
        if (!kind.isOutage() && random.drawChance(0.6)) {
            faults.add(createRoutingOutage());
        }
        if (!kind.isOutage() && random.drawChance(0.4)) {
            faults.addAll(drawPartialDelivery());
        }
        if (!kind.isOutage() && random.drawChance(0.3)) {
            faults.addAll(drawDamage());
        }
        if (!kind.isOutage() && random.drawChance(0.2)) {
            faults.addAll(drawHiddenRollback());
        }
        faults.addAll(faults.stream()
                .filter(fault -> fault.action() == NodeAction.OLD_DISK && random.nextBoolean())
                .map(this::drawDiskCopy)
                .toList());
        // Long faults outlast the version age, so tombstones are purged while some replicas lag.
        return !kind.isOutage() && random.drawChance(0.25)
                ? faults.stream().map(this::stretchFault).toList()
                : faults;
    }

    /** Blocks rot on many nodes at once, and soon afterwards one node loses its disk or a part of its log. */
    private List<Fault> drawDamage() {
        long startMicros = drawStart();
        return List.of(
                new Fault(
                        NodeAction.DAMAGED_BLOCKS,
                        Scope.EVERYTHING,
                        startMicros,
                        random.drawBetween(MILLISECOND, 4 * SECOND)),
                new Fault(NodeAction.DAMAGED_BLOCKS, drawScope(), drawStart(), random.drawBetween(MILLISECOND, SECOND)),
                new Fault(
                        random.drawOne(NodeAction.WIPE, NodeAction.OLD_DISK, NodeAction.DAMAGED_LOG),
                        drawNode(),
                        startMicros + random.nextLong(SECOND),
                        random.drawBetween(MILLISECOND, SECOND)));
    }

    /** In each round a replica returns from an outage, while blocks are damaged and a peer loses its disk or its log. */
    private List<Fault> drawRepeatedDamage() {
        List<Fault> faults = drawRandomFaults(3);
        long startMicros = drawStart();
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            List<Member> pair =
                    random.drawSample(random.drawElement(map.getShards()).members(), 2);
            long outageMicros = random.drawBetween(100 * MILLISECOND, 4 * SECOND);
            faults.add(new Fault(NodeAction.KILL, Scope.ofNodes(pair.getFirst().nodeId()), startMicros, outageMicros));
            long windowMicros = outageMicros + 3 * SECOND;
            for (int index = 0; index < 4; index++) {
                faults.add(new Fault(
                        index == 0 ? random.drawElement(DISK_ACTIONS) : NodeAction.DAMAGED_BLOCKS,
                        index == 0 ? Scope.ofNodes(pair.getLast().nodeId()) : Scope.EVERYTHING,
                        startMicros + random.nextLong(windowMicros),
                        random.drawBetween(MILLISECOND, 2 * SECOND)));
            }
            startMicros += windowMicros;
        }
        return faults;
    }

    private Fault stretchFault(Fault fault) {
        return new Fault(
                fault.action(),
                fault.target(),
                firstStartMicros + 3 * (fault.startMicros() - firstStartMicros),
                3 * fault.durationMicros());
    }

    /** Without routes around them, failed links separate replicas for as long as they last. */
    private Fault createRoutingOutage() {
        LinkAction action = LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                .restrictToType(PeerMessage.RouteEnvelope.class);
        return new Fault(action, Scope.EVERYTHING, firstStartMicros, FAULT_WINDOW_MICROS + 2 * SECOND);
    }

    /** Relays close most gaps within a round trip. Without them, replicas differ for long enough to be read. */
    private Fault drawRelayOutage() {
        LinkAction action = random.nextBoolean()
                ? LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                : LinkAction.holdMessages(Scope.EVERYTHING, Direction.INBOUND);
        return new Fault(
                action.restrictToType(PeerMessage.TransferChunk.class),
                random.nextBoolean() ? Scope.EVERYTHING : drawScope(),
                firstStartMicros,
                random.drawBetween(3 * SECOND, FAULT_WINDOW_MICROS + 2 * SECOND));
    }

    /**
     * An origin's last writes miss one replica, and the origin fails before that replica is left out or gets a relay.
     */
    private List<Fault> drawPartialDelivery() {
        List<Member> pair =
                random.drawSample(random.drawElement(map.getShards()).members(), 2);
        Scope origin = Scope.ofNodes(pair.getFirst().nodeId());
        Scope follower = Scope.ofNodes(pair.getLast().nodeId());
        long startMicros = drawStart();
        long leadMicros = random.drawBetween(100 * MILLISECOND, 1500 * MILLISECOND);
        long downMicros = random.drawBetween(2 * SECOND, 6 * SECOND);
        return List.of(
                new Fault(LinkAction.dropMessages(origin, Direction.INBOUND), follower, startMicros, leadMicros),
                new Fault(
                        LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                                .restrictToType(PeerMessage.TransferChunk.class),
                        follower,
                        startMicros,
                        leadMicros + random.nextLong(downMicros, 2 * downMicros)),
                new Fault(
                        random.drawOne(NodeAction.KILL, NodeAction.PAUSE, NodeAction.WIPE),
                        origin,
                        startMicros + leadMicros,
                        downMicros));
    }

    /** An origin returns with an old disk while the only peer that has heard from it since the copy is down. */
    private List<Fault> drawHiddenRollback() {
        List<Member> pair =
                random.drawSample(random.drawElement(map.getShards()).members(), 2);
        Scope origin = Scope.ofNodes(pair.getFirst().nodeId());
        int holderId = pair.getLast().nodeId();
        Scope others = Scope.ofNodes(map.getNodes().stream()
                .mapToInt(Node::id)
                .filter(id -> id != holderId)
                .toArray());
        long startMicros = drawStart();
        long leadMicros = random.drawBetween(100 * MILLISECOND, random.drawOne(300, 1000, 4000) * MILLISECOND);
        long failureMicros = startMicros + leadMicros;
        LinkAction cut = LinkAction.dropMessages(others, Direction.OUTBOUND);
        return List.of(
                new Fault(
                        random.nextBoolean() ? cut : cut.restrictToType(PeerMessage.ShardMessage.class),
                        origin,
                        startMicros,
                        leadMicros),
                new Fault(
                        cut.restrictToType(PeerMessage.TransferChunk.class),
                        Scope.ofNodes(holderId),
                        startMicros,
                        leadMicros),
                new Fault(NodeAction.COPY_DISK, origin, startMicros + random.nextLong(leadMicros / 2), 1),
                new Fault(NodeAction.OLD_DISK, origin, failureMicros, random.drawBetween(10 * MILLISECOND, 2 * SECOND)),
                new Fault(
                        random.drawOne(NodeAction.KILL, NodeAction.PAUSE),
                        Scope.ofNodes(holderId),
                        failureMicros,
                        random.drawBetween(4 * SECOND, 8 * SECOND)));
    }

    /** Returns a copy of the disk at any time before {@code rollback}, often so late that no peer can expose it. */
    private Fault drawDiskCopy(Fault rollback) {
        long ageMicros = 1 + random.nextLong(random.drawOne(50, 500, 3000) * MILLISECOND);
        return new Fault(
                NodeAction.COPY_DISK,
                rollback.target(),
                Math.max(firstStartMicros, rollback.startMicros() - ageMicros),
                1);
    }

    private List<Fault> drawKindFaults(ScenarioKind kind) {
        var outages = new OutageGenerator(random, map, firstStartMicros, groups);
        return switch (kind) {
            case RANDOM_FAULTS -> drawRandomFaults(14);
            case ADVERSARIAL_FRONTIER, TOPOLOGY_CHANGE, RESTORES, DISK_LOSSES -> drawRandomFaults(8);
            // The last fault extends the period of the elections, which ElectionAdversary adds.
            case TRANSACTIONS ->
                Stream.concat(
                                drawRandomFaults(2).stream(),
                                Stream.of(new Fault(NodeAction.COPY_DISK, drawNode(), 2 * FAULT_WINDOW_MICROS, 1)))
                        .toList();
            case REPEATED_DAMAGE -> drawRepeatedDamage();
            case SITE_SESSION ->
                Stream.of(drawRandomFaults(3), new SiteFaultGenerator(random, map).drawFaults(firstStartMicros))
                        .flatMap(List::stream)
                        .toList();
            case HIDDEN_ROLLBACK ->
                Stream.of(
                                drawRandomFaults(2),
                                new RollbackGenerator(random, map, firstStartMicros + 3 * SECOND).drawFaults())
                        .flatMap(List::stream)
                        .toList();
            case LONG_OUTAGE -> new LongOutageGenerator(random, map, firstStartMicros).drawFaults();
            case DEAD_NODES ->
                Stream.of(drawRandomFaults(3), new DeadNodeGenerator(random, map, groups).drawFaults(firstStartMicros))
                        .flatMap(List::stream)
                        .toList();
            case VOLUME_FAULTS -> drawRandomFaults(3);
            case REPLICA_FLAPPING -> drawReplicaFlapping();
            case SIMULTANEOUS_OUTAGE -> outages.drawTwoGroupOutage(0);
            case STAGGERED_OUTAGE ->
                outages.drawTwoGroupOutage(random.nextLong(random.drawOne(SECOND / 2, 5 * SECOND)));
            case ROLLING_OUTAGE -> outages.drawRollingOutage();
            case SHARD_OUTAGE -> outages.drawShardOutage();
            case OVERLAPPING_OUTAGE -> outages.drawOverlappingOutage();
            case INTERRUPTED_SURVIVORS -> outages.drawSurvivorInterruptions();
            case PARTIAL_PARTITION -> outages.drawPartialPartition();
            case SLOW_NODES -> outages.drawSlowNodes();
            case AGED_CLUSTER -> outages.drawAgedClusterFaults();
            case ROUTINE_FAILURES -> outages.drawRoutineFailures();
            case LARGE_CLUSTER -> outages.drawLargeClusterOutage();
        };
    }

    private List<Fault> drawRandomFaults(int maxCount) {
        List<Fault> faults = new ArrayList<>();
        long startMicros = drawStart();
        for (int remaining = random.nextInt(1, maxCount + 1); remaining > 0; remaining--) {
            // Faults that follow each other closely hit the recovery from the previous one.
            boolean follows = random.drawChance(0.35) && startMicros < firstStartMicros + FAULT_WINDOW_MICROS;
            startMicros = follows ? startMicros + random.nextLong(1500 * MILLISECOND) : drawStart();
            long durationMicros = 20 * MILLISECOND + random.nextLong(random.drawOne(SECOND, 5 * SECOND));
            Fault fault = drawRandomFault(startMicros, durationMicros);
            faults.addAll(random.drawChance(0.1) ? splitIntoFlaps(fault) : List.of(fault));
        }
        return faults;
    }

    private Fault drawRandomFault(long startMicros, long durationMicros) {
        int type = random.nextInt(20);
        if (type == 0) {
            long skewMicros = random.drawOne(SECOND / 2, 3 * SECOND, 600 * SECOND, YEAR_MICROS) * random.drawOne(-1, 1);
            return new Fault(new Fault.ClockSkew(skewMicros), skewedNode, startMicros, durationMicros);
        }
        if (type <= 3) {
            return new Fault(
                    random.drawOne(NodeAction.WIPE, NodeAction.OLD_DISK), drawNode(), startMicros, durationMicros);
        }
        Scope target = drawScope();
        Fault.Action action = type <= 11
                ? drawLinkAction(random.nextBoolean() ? target.invertScope() : drawScope())
                : random.<Fault.Action>drawOne(
                        NodeAction.KILL,
                        NodeAction.KILL,
                        NodeAction.POWER_LOSS,
                        NodeAction.SHUTDOWN,
                        NodeAction.PAUSE,
                        NodeAction.PAUSE,
                        NodeAction.DISK_STALL,
                        NodeAction.DISK_FULL,
                        new Fault.SlowDisk(random.drawOne(50, 700) * MILLISECOND));
        return new Fault(action, target, startMicros, durationMicros);
    }

    private List<Fault> splitIntoFlaps(Fault fault) {
        List<Fault> flaps = new ArrayList<>();
        long periodMicros = random.drawBetween(200 * MILLISECOND, 2 * SECOND);
        for (long startMicros = fault.startMicros(); startMicros < fault.getEndMicros(); startMicros += periodMicros) {
            flaps.add(
                    new Fault(fault.action(), fault.target(), startMicros, random.nextLong(MILLISECOND, periodMicros)));
        }
        return flaps;
    }

    private LinkAction drawLinkAction(Scope peers) {
        Direction direction = random.drawOne(Direction.BOTH, Direction.BOTH, Direction.OUTBOUND, Direction.INBOUND);
        return switch (random.nextInt(8)) {
            case 0 -> LinkAction.holdMessages(peers, direction);
            case 1 -> new LinkAction(peers, direction, Object.class, random.drawOne(0.02, 0.3), 0);
            case 2 -> LinkAction.delayMessages(peers, direction, random.drawOne(200, 1500) * MILLISECOND);
            case 3, 4 -> LinkAction.dropMessages(peers, direction).restrictToType(random.drawElement(MESSAGE_TYPES));
            default -> LinkAction.dropMessages(peers, direction);
        };
    }

    private List<Fault> drawReplicaFlapping() {
        List<Member> members = map.getShards().getFirst().members();
        List<Fault> faults = new ArrayList<>();
        for (int remaining = random.nextInt(5, 30); remaining > 0; remaining--) {
            List<Member> pair = random.drawSample(members, 2);
            boolean cutsLink = random.drawChance(0.65);
            Fault.Action action = cutsLink
                    ? drawLinkAction(Scope.ofNodes(pair.getLast().nodeId()))
                    : random.drawOne(NodeAction.KILL, NodeAction.POWER_LOSS, NodeAction.WIPE, NodeAction.OLD_DISK);
            long durationMicros = 10 * MILLISECOND + random.nextLong(cutsLink ? 4 * SECOND : 300 * MILLISECOND);
            faults.add(new Fault(action, Scope.ofNodes(pair.getFirst().nodeId()), drawStart(), durationMicros));
        }
        return faults;
    }

    private long drawStart() {
        return firstStartMicros + random.nextLong(FAULT_WINDOW_MICROS);
    }

    private Scope drawNode() {
        return Scope.ofNodes(random.drawElement(map.getNodes()).id());
    }

    private Scope drawScope() {
        return switch (random.nextInt(12)) {
            case 0 -> Scope.EVERYTHING;
            case 1, 2 ->
                Scope.ofSites(random.drawSample(map.getSites(), map.getSites().size() / 2));
            case 3, 4, 5, 6 -> Scope.ofSites(random.drawElement(groups));
            default -> drawNode();
        };
    }
}
