package io.causalkv.control;

import io.causalkv.server.NodeContext;
import io.causalkv.server.NodeService;
import io.causalkv.server.admin.AuditLog;
import io.causalkv.server.admin.Json;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.topology.change.SilentNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Adds the control plane's commands to a node. */
public final class ControlService implements NodeService {
    private final ControlSettings settings;

    public ControlService() {
        this(ControlSettings.DEFAULT);
    }

    ControlService(ControlSettings settings) {
        this.settings = settings;
    }

    @Override
    public Closeable start(NodeContext node) throws IOException {
        var host = new ControlHost(node, settings);
        node.registerAdminCommand(
                ControlCommands.REPORT, _ -> host.createReport().thenApply(ControlCodec.REPORT::encode));
        node.registerAdminCommand(
                ControlCommands.START, payload -> host.startVoting(ControlCodec.START.decode(payload)));
        node.registerAdminCommand(ControlCommands.JOIN, payload -> host.joinGroup(ControlCodec.START.decode(payload)));
        node.registerAdminCommand(
                ControlCommands.UPGRADE, AuditLog.auditCommand("upgrade", _ -> host.raiseFeatureLevel()));
        node.registerAdminCommand(
                ControlCommands.CONFIRM_STOPPED, AuditLog.auditCommand("confirm_stopped", host::confirmStopped));
        node.registerAdminCommand(ControlCommands.SUBMIT, AuditLog.auditCommand("change_topology", host::submitTarget));
        node.registerAdminCommand(
                ControlCommands.STATUS,
                _ -> CompletableFuture.supplyAsync(
                        () -> ControlCodec.STATUS.encode(host.getCoordinator().getStatus()),
                        Thread::startVirtualThread));
        node.registerAdminCommand(
                ControlCommands.CHECK_VOTERS,
                _ -> CompletableFuture.supplyAsync(
                        () -> Json.encode(host.getCoordinator().checkVoters()), Thread::startVirtualThread));
        node.registerMetrics(host::exportMetrics);
        var rejoin = new RejoinMonitor(node, host::hasRaftState);
        node.registerReadinessCheck(() -> !rejoin.isRejoining());
        node.registerMetrics(metrics -> metrics.put(NodeStatus.REJOINING_METRIC, rejoin.isRejoining() ? 1L : 0L));
        var monitor = new DeadNodeMonitor(node, host::findState, host::listVoterIds);
        node.registerAdminCommand(
                ControlCommands.SILENCE_STARTS,
                _ -> CompletableFuture.supplyAsync(
                        () -> Json.encode(monitor.getObservation()), Thread::startVirtualThread));
        node.registerAdminCommand(
                SilentNode.COMMAND,
                _ -> CompletableFuture.supplyAsync(
                        () -> Json.encode(monitor.listSilentNodes()), Thread::startVirtualThread));
        node.registerMetrics(monitor::exportMetrics);
        host.resumeVoting();
        monitor.startMonitoring();
        rejoin.startMonitoring();
        return () -> {
            rejoin.close();
            monitor.close();
            host.close();
        };
    }
}
