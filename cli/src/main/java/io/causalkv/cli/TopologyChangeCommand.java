package io.causalkv.cli;

import io.causalkv.cluster.FaultTarget;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.control.ControlStatus;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import io.causalkv.topology.Topology;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.ChangeSummary;
import io.causalkv.topology.change.KeyspaceCost;
import io.causalkv.topology.change.LossRisk;
import io.causalkv.topology.change.NodeProgress;
import io.causalkv.topology.change.PolicyChange;
import io.causalkv.topology.change.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plans a change from a subclass's edits, checks it for data loss and lower protection, submits it, and follows its progress. */
abstract class TopologyChangeCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(names = "--dry-run", description = "Print the plan and change nothing.")
    private boolean dryRun;

    @Option(names = "--no-wait", description = "Return once the cluster has accepted the change.")
    private boolean noWait;

    @Option(names = "--force", description = "Remove dead nodes even if acknowledged writes may be lost.")
    private boolean forced;

    @Option(
            names = "--allow-lower-protection",
            description =
                    "Proceed even if keys get fewer replicas or more regions, or sites stop sharing a failure group.")
    private boolean lowerProtectionAllowed;

    @Option(
            names = "--max-copies",
            paramLabel = "N",
            description = "The shards that a node may send or receive at a time (default: ${DEFAULT-VALUE}).")
    private int maxCopiesPerNode = Target.DEFAULT_MAX_COPIES_PER_NODE;

    /** The nodes that the arguments name for removal. Only these can be taken for dead. */
    private final List<Integer> selectedNodeIds = new ArrayList<>();

    private enum Outcome {
        PLANNED,
        REFUSED,
        ACCEPTED,
        COMPLETE
    }

    private record Report(
            String outcome,
            int change,
            ChangeSummary plan,
            List<PolicyChange> policyChanges,
            List<KeyspaceCost> costs,
            List<String> possibleLosses,
            @Nullable GroupRollout groupRollout,
            List<Integer> unconfirmedNodeIds) {}

    /** Applies the command's arguments. {@code map} is the cluster's current map. */
    abstract void addEdits(ChangePlanner planner, ClusterMap map);

    /** Called once the cluster has accepted the change, with the {@code nodes} that it adds. */
    void startNewNodes(TopologySession session, List<Node> nodes) throws IOException {}

    @Override
    public final Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            ControlStatus status = session.getClient().fetchStatus();
            ClusterMap map = status.map();
            var planner =
                    new ChangePlanner(map, status.target()).setForced(forced).setMaxCopiesPerNode(maxCopiesPerNode);
            addEdits(planner, map);
            session.getClient().findDeadNodes(selectedNodeIds).forEach(planner::markDead);
            Map<Integer, NodeProgress> reports = session.getClient().fetchProgress();
            reports.keySet().forEach(planner::markAlive);
            Target target = planner.createTarget();

            ChangeSummary plan = ChangeSummary.summarizeChange(map, target);
            List<LossRisk> risks = LossRisk.findRisks(map, target, reports);
            List<String> losses =
                    risks.stream().map(risk -> risk.describeLoss(map)).toList();
            List<PolicyChange> policyChanges =
                    PolicyChange.listChanges(Topology.fromMap(status.target().placement()), planner.getTopology());
            List<KeyspaceCost> costs = KeyspaceCost.estimateCosts(
                    map, target.placement(), session.getClient().fetchStoreBytes(reports.keySet()));
            String planText = PlanText.formatPolicyChanges(policyChanges)
                    + PlanText.formatReplacementChange(map, target.placement())
                    + PlanText.formatSummary(plan)
                    + PlanText.formatCosts(costs)
                    + PlanText.formatLosses(losses);
            List<String> remedies = listRemedies(target, risks, policyChanges);
            Outcome outcome = dryRun ? Outcome.PLANNED : Outcome.ACCEPTED;
            GroupRollout rollout = null;
            if (!remedies.isEmpty()) {
                outcome = Outcome.REFUSED;
            } else if (!dryRun) {
                output.printProgress(planText.stripTrailing());
                session.getClient().submitTarget(target);
                if (GroupRollout.changesGroups(map, target.placement())) {
                    rollout = GroupRollout.waitForRollout(session.getClient(), map);
                    output.printProgress(rollout.describeRollout());
                }
                List<Node> addedNodes = new ArrayList<>(target.placement().getNodes());
                addedNodes.removeAll(status.target().placement().getNodes());
                startNewNodes(session, addedNodes);
                status = session.followChange(!noWait);
                outcome = status.complete() ? Outcome.COMPLETE : outcome;
            }
            List<Integer> unconfirmedIds = LeaseGrantorTerm.listUnconfirmedNodeIds(status.map());
            String text = describeOutcome(outcome, target, remedies, planText)
                    + TopologyConfirmStoppedCommand.describeUnconfirmedNodes(unconfirmedIds);
            output.printResult(
                    new Report(
                            outcome.name().toLowerCase(Locale.ROOT),
                            target.version(),
                            plan,
                            policyChanges,
                            costs,
                            losses,
                            rollout,
                            unconfirmedIds),
                    () -> text);
            return outcome == Outcome.REFUSED ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
        }
    }

    final @Nullable LocalCluster getLocalCluster() {
        return TopologySession.openLocalCluster(connection);
    }

    /** Returns the id of the node {@code SITE/INDEX}, which is to be removed. */
    final int selectNode(ClusterMap map, String name) {
        FaultTarget target = FaultTarget.parseText(name.startsWith("node:") ? name : "node:" + name);
        selectedNodeIds.add(target.findNodes(map).getFirst().id());
        return selectedNodeIds.getLast();
    }

    /** Records that the nodes of a site are to be removed. */
    final void selectSite(ClusterMap map, String name) {
        int siteId = Topology.fromMap(map).getSite(name).id();
        map.getNodes().stream()
                .filter(node -> node.siteId() == siteId)
                .map(Node::id)
                .forEach(selectedNodeIds::add);
    }

    /** Returns a sentence for each reason to refuse the change. */
    private List<String> listRemedies(Target target, List<LossRisk> risks, List<PolicyChange> policyChanges) {
        List<String> remedies = new ArrayList<>();
        if (!risks.stream().allMatch(risk -> risk.isAcceptedBy(target))) {
            remedies.add(
                    risks.stream().allMatch(LossRisk::recoverable)
                            ? "Restart one of these nodes, or accept the loss with --force."
                            : "--force cannot move a shard that has no replica left.");
        }
        if (!lowerProtectionAllowed && policyChanges.stream().anyMatch(PolicyChange::lowersProtection)) {
            remedies.add("If the lower protection is intended, repeat with --allow-lower-protection.");
        }
        return remedies;
    }

    private static String describeOutcome(Outcome outcome, Target target, List<String> remedies, String planText) {
        return switch (outcome) {
            case PLANNED -> planText + "Dry run: nothing was changed.";
            case REFUSED -> planText + "Refused: nothing was changed. " + String.join(" ", remedies);
            case ACCEPTED ->
                String.format(Locale.ROOT, "Change %d is in progress; 'topology wait' follows it.", target.version());
            case COMPLETE -> String.format(Locale.ROOT, "Change %d is complete.", target.version());
        };
    }
}
