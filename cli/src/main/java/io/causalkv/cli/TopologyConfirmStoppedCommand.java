package io.causalkv.cli;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.LeaseGrantorTerm;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-stopped",
        description = "Declare that nodes which were removed as dead no longer run, so that other nodes take over their"
                + " site's Redis session.")
final class TopologyConfirmStoppedCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Parameters(paramLabel = "ID", arity = "1..*", description = "The node ids that 'topology status' lists.")
    private List<Integer> nodeIds = List.of();

    private record Report(List<Integer> unconfirmedNodeIds) {}

    @Override
    public Integer call() throws IOException {
        if (nodeIds.stream().anyMatch(nodeId -> nodeId < 0 || nodeId > Limits.MAX_NODE_ID)) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST, "the node ids " + nodeIds + " must be from 0 to " + Limits.MAX_NODE_ID);
        }
        try (var session = new TopologySession(connection, output)) {
            session.getClient()
                    .confirmStopped(
                            NodeSet.of(nodeIds.stream().mapToInt(id -> id).toArray()));
            List<Integer> remainingIds = LeaseGrantorTerm.listUnconfirmedNodeIds(
                    session.getClient().fetchStatus().map());
            output.printResult(new Report(remainingIds), () -> "Confirmed." + describeUnconfirmedNodes(remainingIds));
            return ExitStatus.SUCCESS;
        }
    }

    /** Returns a paragraph that starts with a line break, or nothing if {@code nodeIds} is empty. */
    static String describeUnconfirmedNodes(List<Integer> nodeIds) {
        return nodeIds.isEmpty()
                ? ""
                : "\nA node that was removed as dead may only be cut off, so its site refuses Redis commands without a"
                        + " token.\nMake sure that its process no longer runs, and then run: topology confirm-stopped "
                        + nodeIds.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
}
