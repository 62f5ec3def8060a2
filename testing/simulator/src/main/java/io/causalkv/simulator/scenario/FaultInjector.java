package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;

import io.causalkv.core.map.Shard;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.simulator.host.Endpoint;
import io.causalkv.simulator.host.LinkFault;
import io.causalkv.simulator.host.LinkRate;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.FaultHistory;
import io.causalkv.simulator.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** Begins and ends faults. */
public final class FaultInjector implements FaultHistory {
    private static final long DRAIN_MICROS = 300 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final BlockDamager damager;
    /** Their start times are absolute. */
    private final List<Fault> activeFaults = new ArrayList<>();

    private final List<Fault> endedFaults = new ArrayList<>();
    private long lastChangeMicros;
    private boolean diskLossesSuspended;

    public FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        environment = cluster.getEnvironment();
        damager = new BlockDamager(cluster);
    }

    /** Schedules {@code fault}, whose start is taken as relative to now. */
    public void scheduleFault(Fault fault) {
        long startMicros = environment.getNowMicros() + fault.startMicros();
        environment
                .events()
                .scheduleAt(
                        startMicros,
                        () -> beginFault(
                                new Fault(fault.action(), fault.target(), startMicros, fault.durationMicros())));
    }

    @Override
    public long getLastChangeMicros() {
        return lastChangeMicros;
    }

    @Override
    public boolean isHealthy(SimulatedNode node) {
        return activeFaults.stream().noneMatch(fault -> takesDown(fault, node));
    }

    @Override
    public boolean hasSlowNode() {
        return activeFaults.stream()
                .anyMatch(fault ->
                        fault.action() instanceof Fault.SlowDisk || fault.action() instanceof Fault.BandwidthLimit);
    }

    @Override
    public boolean hasHadOutage(SimulatedNode node) {
        return !isHealthy(node) || endedFaults.stream().anyMatch(fault -> takesDown(fault, node));
    }

    @Override
    public long computeLastOverlapMicros(SimulatedNode survivor, SimulatedNode failed) {
        long failedAtMicros = activeFaults.stream()
                .filter(fault -> takesDown(fault, failed))
                .mapToLong(Fault::startMicros)
                .min()
                .orElseThrow();
        return endedFaults.stream()
                .filter(fault -> takesDown(fault, survivor) && fault.startMicros() < failedAtMicros)
                .mapToLong(fault -> Math.max(0, failedAtMicros - fault.getEndMicros()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public boolean hasRebootedDuringOutage(SimulatedNode survivor, SimulatedNode failed) {
        return endedFaults.stream()
                .filter(reboot -> reboot.action() == Fault.NodeAction.POWER_LOSS && takesDown(reboot, survivor))
                .anyMatch(reboot -> activeFaults.stream()
                        .anyMatch(outage -> takesDown(outage, failed) && outage.startMicros() < reboot.getEndMicros()));
    }

    @Override
    public boolean hasOnlyRestartsDuringOutage(SimulatedNode failed, long intervalMicros) {
        if (activeFaults.size() != 1
                || !takesDown(activeFaults.getFirst(), failed)
                || countTargets(activeFaults.getFirst()) != 1) {
            return false;
        }
        long changedAtMicros = activeFaults.getFirst().startMicros();
        for (Fault fault : endedFaults) {
            if (fault.action() == Fault.NodeAction.COPY_DISK) {
                continue;
            }
            if ((fault.action() != Fault.NodeAction.POWER_LOSS && fault.action() != Fault.NodeAction.KILL)
                    || countTargets(fault) != 1
                    || fault.startMicros() - changedAtMicros < intervalMicros) {
                return false;
            }
            changedAtMicros = fault.getEndMicros();
        }
        return true;
    }

    private long countTargets(Fault fault) {
        return cluster.getNodes().stream()
                .filter(node -> takesDown(fault, node))
                .count();
    }

    List<Fault> getActiveFaults() {
        return activeFaults;
    }

    static boolean takesDown(Fault fault, SimulatedNode node) {
        return fault.affectsWholeTarget() && fault.target().containsEndpoint(node.getEndpoint());
    }

    /**
     * Returns whether the guarantees cover the loss of {@code node}'s disk now: every other replica of its shards has
     * recovered from its own last loss.
     */
    public boolean canLoseDisk(SimulatedNode node) {
        if (diskLossesSuspended) {
            return false;
        }
        for (Shard shard : cluster.getMap().getShards()) {
            if (shard.findMember(node.getId()) != null
                    && !shard.members().stream()
                            .allMatch(member -> member.nodeId() == node.getId()
                                    || !cluster.getNode(member.nodeId()).isRecoveringDisk())) {
                return false;
            }
        }
        return true;
    }

    /** Makes later faults leave the disks intact, because the scenario decides which ones are lost. */
    public void suspendDiskLosses() {
        diskLossesSuspended = true;
    }

    private void beginFault(Fault fault) {
        recordChange("BEGIN", fault);
        activeFaults.add(fault);
        long endMicros = fault.getEndMicros();
        List<SimulatedNode> nodes = cluster.getNodes().stream()
                .filter(node -> fault.target().containsEndpoint(node.getEndpoint()))
                .toList();
        switch (fault.action()) {
            case Fault.NodeAction action -> {
                environment.counters().incrementSum("fault", action);
                nodes.forEach(node -> applyNodeAction(action, node, endMicros));
            }
            case Fault.SlowDisk(long minLatencyMicros, long maxLatencyMicros) -> {
                environment.counters().incrementSum("fault.slow_disk");
                nodes.forEach(
                        node -> node.getDiskTiming().slowDownUntil(endMicros, minLatencyMicros, maxLatencyMicros));
            }
            case Fault.BandwidthLimit(Fault.Direction direction, long bytesPerSecond) -> {
                environment.counters().incrementSum("fault.bandwidth_limit");
                var links = Fault.LinkAction.delayMessages(fault.target().invertScope(), direction, 0);
                cluster.getNetwork()
                        .limitRate(new LinkRate(
                                (sender, receiver) -> affectsLink(fault.target(), links, sender, receiver),
                                bytesPerSecond,
                                endMicros));
            }
            case Fault.ClockSkew(long skewMicros) -> {
                environment.counters().incrementSum("fault.clock_skew");
                for (SimulatedNode node : nodes) {
                    node.getClock().stepWallClock(skewMicros);
                    environment
                            .events()
                            .scheduleAt(endMicros, () -> node.getClock().stepWallClock(-skewMicros));
                }
            }
            case Fault.LinkAction action -> {
                environment.counters().incrementSum("fault.link", action.direction());
                cluster.getNetwork()
                        .addFault(new LinkFault(
                                (sender, receiver) -> affectsLink(fault.target(), action, sender, receiver),
                                action.messageType(),
                                action.lossProbability(),
                                action.maxDelayMicros(),
                                endMicros));
            }
        }
        environment.events().scheduleAt(endMicros, () -> {
            recordChange("END", fault);
            activeFaults.remove(fault);
            endedFaults.add(fault);
        });
    }

    private void applyNodeAction(Fault.NodeAction action, SimulatedNode node, long endMicros) {
        switch (action) {
            case KILL -> killUntil(node, endMicros);
            case POWER_LOSS -> {
                node.cutPower();
                environment.events().scheduleAt(endMicros, node::startNode);
            }
            case SHUTDOWN -> {
                node.runAction(ProtocolNode::beginShutdown);
                long killMicros = Math.min(environment.getNowMicros() + DRAIN_MICROS, endMicros - 1);
                environment.events().scheduleAt(killMicros, () -> killUntil(node, endMicros));
            }
            case PAUSE -> {
                node.pauseNode();
                environment.events().scheduleAt(endMicros, node::resumeNode);
            }
            case SUSPEND -> suspendUntil(node, endMicros);
            case WIPE, OLD_DISK -> {
                killUntil(node, endMicros);
                if (canLoseDisk(node)) {
                    replaceDisk(node, action == Fault.NodeAction.OLD_DISK && node.hasBackup());
                }
            }
            case EXCHANGED_DISK -> {
                killUntil(node, endMicros);
                if (canLoseDisk(node) && node.hasBackup()) {
                    environment.counters().incrementSum("disk.exchanged");
                    node.exchangeBackup();
                }
            }
            case DAMAGED_BLOCKS -> {
                damager.damageBlocks(node);
                environment.events().scheduleAt(endMicros, node::discoverDamage);
            }
            case DAMAGED_LOG -> {
                killUntil(node, endMicros);
                if (canLoseDisk(node)) {
                    node.damageLog(environment.random().drawOne(1, 5, 50));
                }
            }
            case DAMAGED_CHECKPOINT -> {
                killUntil(node, endMicros);
                if (canLoseDisk(node)) {
                    node.damageCheckpoint(environment.random().drawOne(1, 5, Integer.MAX_VALUE));
                }
            }
            case LOST_SITE_PASTS -> {
                killUntil(node, endMicros);
                node.deleteMirroredPasts();
            }
            case COPY_DISK -> node.takeRandomBackup();
            case DISK_STALL -> node.getDiskTiming().stallUntil(endMicros);
            case DISK_FULL -> node.getDiskTiming().fillUntil(endMicros);
        }
    }

    private void suspendUntil(SimulatedNode node, long endMicros) {
        long durationMicros = endMicros - environment.getNowMicros();
        node.pauseNode();
        node.getClock().setMonotonicRate(0);
        environment.events().scheduleAt(endMicros, () -> {
            node.getClock().setMonotonicRate(1);
            node.getClock().stepWallClock(-durationMicros);
            node.resumeNode();
        });
        environment
                .events()
                .scheduleAt(
                        endMicros + 1000 * MILLISECOND, () -> node.getClock().stepWallClock(durationMicros));
    }

    private void killUntil(SimulatedNode node, long endMicros) {
        node.killNode();
        environment.events().scheduleAt(endMicros, node::startNode);
    }

    private void replaceDisk(SimulatedNode node, boolean withBackup) {
        environment.traceOperation(() -> node + (withBackup ? " gets its old disk" : " gets an empty disk"));
        environment.counters().incrementSum(withBackup ? "disk.rolled_back" : "disk.wiped");
        if (withBackup) {
            node.restoreBackup();
        } else {
            node.wipeDisk();
        }
    }

    static boolean affectsLink(Scope target, Fault.LinkAction action, Endpoint sender, Endpoint receiver) {
        return (action.direction() != Fault.Direction.INBOUND
                        && target.containsEndpoint(sender)
                        && action.peers().containsEndpoint(receiver))
                || (action.direction() != Fault.Direction.OUTBOUND
                        && target.containsEndpoint(receiver)
                        && action.peers().containsEndpoint(sender));
    }

    private void recordChange(String change, Fault fault) {
        lastChangeMicros = fault.isBriefPause() ? lastChangeMicros : environment.getNowMicros();
        environment.traceOperation(() -> change + " " + fault.action() + " on " + fault.target());
    }
}
