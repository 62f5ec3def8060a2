package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.client.engine.Callback;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Runs commands without a token, whose operations {@code client} executes. */
public record SiteCommandRunner(ScriptedCluster cluster, CheckedSiteSession session, SimulatedClient client) {
    /** Returns the result, or nothing if the command got an error. */
    public <T> Optional<T> runCommand(int nodeId, Access access, BiConsumer<CheckedSession, Callback<T>> operation) {
        List<Optional<T>> answers = startCommand(nodeId, access, operation);
        cluster.runUntil(() -> !answers.isEmpty(), 20 * SECOND);
        return answers.getFirst();
    }

    /** Returns a list to which the answer will be added. */
    public <T> List<Optional<T>> startCommand(
            int nodeId, Access access, BiConsumer<CheckedSession, Callback<T>> operation) {
        var results = new ArrayList<T>();
        var answers = new ArrayList<Optional<T>>();
        session.runCommand(
                cluster.getNode(nodeId),
                client,
                6 * SECOND,
                () -> new CheckedSiteSession.Operation(
                        access,
                        (checked, onDone) -> operation.accept(
                                checked,
                                Callback.of(
                                        result -> {
                                            results.add(result);
                                            onDone.run();
                                        },
                                        _ -> onDone.run()))),
                refusal -> answers.add(refusal == null ? results.stream().findFirst() : Optional.empty()));
        return answers;
    }
}
