package io.causalkv.cluster;

import io.causalkv.cluster.ClusterState.LocalNode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.config.NodeConfigFile;
import io.causalkv.server.emulation.EmulationRules;
import io.causalkv.server.hoststate.EmulatedReboot;
import io.causalkv.storage.NodeStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Applies and heals faults within one update of the state. A node runs again when no active fault stops it. */
final class FaultInjector {
    private final ClusterDirectory directory;
    private final ProcessController processes;
    private final ClusterState state;
    private final ClusterMap map;

    FaultInjector(ClusterDirectory directory, ProcessController processes, ClusterState state) throws IOException {
        this.directory = directory;
        this.processes = processes;
        this.state = state;
        map = directory.readMap();
    }

    void injectFaults(List<Fault> faults) throws IOException {
        // Resolves every target, so that an invalid fault has no effect.
        Fault.createEmulationRules(faults, map);
        state.faults().addAll(faults);
        writeRules();

        // Suspending first means that no target sees the connections of another one close.
        Set<Integer> rolledBack = findNodeIds(faults, FaultAction.DISK_ROLLBACK::equals);
        processes.suspendNodes(
                state, findNodeIds(faults, action -> action.stopsProcess() || action == FaultAction.DISK_ROLLBACK));
        processes.killNodes(state, findNodeIds(faults, Set.of(FaultAction.KILL, FaultAction.WIPE)::contains));
        for (int nodeId : findNodeIds(faults, FaultAction.WIPE::equals)) {
            FileTrees.deleteTree(directory.getDataDirectory(state.getNode(nodeId)));
        }
        for (int nodeId : rolledBack) {
            LocalNode local = state.getNode(nodeId);
            FileTrees.deleteTree(getOldDiskDirectory(local));
            FileTrees.copyTree(directory.getDataDirectory(local), getOldDiskDirectory(local));
        }
        processes.resumeNodes(state, selectRunnable(rolledBack));
    }

    /** Ends {@code faults}, and returns their nodes, which the caller may {@link #runNodes run} again. */
    Set<Integer> endFaults(List<Fault> faults) throws IOException {
        faults.forEach(state.faults()::remove);
        writeRules();

        Set<Integer> unpowered = findNodeIds(faults, FaultAction.POWER_LOSS::equals);
        unpowered.removeAll(findNodeIds(state.faults(), FaultAction.POWER_LOSS::equals));
        processes.killNodes(state, unpowered);
        for (int nodeId : unpowered) {
            EmulatedReboot.rebootMachine(
                    NodeConfigFile.readConfig(directory.getConfigFile(state.getNode(nodeId))), map);
            Path storageDirectory =
                    directory.getDataDirectory(state.getNode(nodeId)).resolve("storage");
            if (Files.exists(storageDirectory)) {
                NodeStorage.discardUnsyncedWrites(storageDirectory);
            }
        }

        Set<Integer> rolledBack = findNodeIds(faults, FaultAction.DISK_ROLLBACK::equals);
        processes.killNodes(state, rolledBack);
        for (int nodeId : rolledBack) {
            LocalNode local = state.getNode(nodeId);
            if (Files.exists(getOldDiskDirectory(local))) {
                FileTrees.deleteTree(directory.getDataDirectory(local));
                Files.move(getOldDiskDirectory(local), directory.getDataDirectory(local));
            }
        }
        return findNodeIds(faults, action -> !action.affectsLinks() && action != FaultAction.CLOCK_SKEW);
    }

    /** Ends the faults that name a node or group which {@code nextMap} no longer has. It restarts no node. */
    void endFaultsMissingFrom(ClusterMap nextMap) throws IOException {
        List<Fault> obsolete = new ArrayList<>();
        for (Fault fault : state.faults()) {
            try {
                Fault.createEmulationRules(List.of(fault), nextMap);
            } catch (IllegalArgumentException unknownTarget) {
                obsolete.add(fault);
            }
        }
        endFaults(obsolete);
    }

    /** Resumes or restarts those of the nodes that nothing stops. */
    void runNodes(Set<Integer> nodeIds) throws IOException {
        List<Integer> runnable = selectRunnable(nodeIds);
        processes.resumeNodes(state, runnable);
        processes.startNodes(state, runnable);
    }

    /** Returns the nodes that neither an active fault nor a request has stopped. */
    List<Integer> selectRunnable(Set<Integer> nodeIds) {
        Set<Integer> stopped = findNodeIds(state.faults(), FaultAction::stopsProcess);
        stopped.addAll(state.stoppedNodeIds());
        return nodeIds.stream().filter(nodeId -> !stopped.contains(nodeId)).toList();
    }

    Set<Integer> findNodeIds(List<Fault> faults, Predicate<FaultAction> actionFilter) {
        return faults.stream()
                .filter(fault -> actionFilter.test(fault.action()))
                .flatMap(fault -> fault.target().findNodes(map).stream())
                .map(Node::id)
                .filter(state.listNodeIds()::contains)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void writeRules() throws IOException {
        EmulationRules rules = Fault.createEmulationRules(state.faults(), map);
        rules.writeFile(directory.getRulesFile());
    }

    private Path getOldDiskDirectory(LocalNode local) {
        return directory.getNodeDirectory(local).resolve("old-disk");
    }
}
