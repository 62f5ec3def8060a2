package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.MergeCodec;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that a merge returns to a replica. Shard 0 is on the nodes 0 to 2, and shard 1 on the nodes 3 to 5. */
class ReturnedRowTest {
    private static final Key STRANDED_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key DEPENDENT_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final Key RETURNED_KEY = ScriptedCluster.getKeys(1).getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)), 6), ProtocolConfig.DEFAULT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAnUnreachableDependency(boolean isBackdated) {
        cluster.openSession(0).getValue(STRANDED_KEY);
        long earlierMicros = cluster.getCluster().getTrueTimeMicros() - SECOND;
        cluster.cutLinks(SECOND, 2, 0, 1);
        Context past = ((Reply.Done) cluster.sendRequest(0, cluster.createPut(STRANDED_KEY))).context();
        cluster.injectFault(NodeAction.KILL, 100 * SECOND, 0, 1);
        cluster.runFor(4 * SECOND);
        var version = new Version(isBackdated ? earlierMicros : past.getMaxPosition() + 1, 0);
        byte[] value = cluster.createWrite(DEPENDENT_KEY, false, version).value();
        assertThat(cluster.sendRequest(3, new Request.Write(0, DEPENDENT_KEY, value, version, past, isBackdated)))
                .isInstanceOf(Reply.Done.class);
        cluster.runUntil(() -> cluster.getNode(3).findRow(DEPENDENT_KEY) != null, 6 * SECOND);
        Row settled = Objects.requireNonNull(cluster.getNode(3).findRow(DEPENDENT_KEY));
        // No replica has this key, as after a loss.
        value = cluster.createWrite(RETURNED_KEY, false, version).value();
        var retained = new Row(RETURNED_KEY, version, value, settled.position(), settled.residualDots());

        for (MergeRequest.Operation operation : List.of(
                new MergeRequest.Open(LocatorRanges.FULL),
                new MergeRequest.Fill(List.of(retained), Context.EMPTY, List.of()))) {
            MergeRequest request =
                    MergeCodec.decodeRequest(MergeCodec.encodeRequest(new MergeRequest(List.of(1), 1, operation)));
            cluster.getNode(3).runAction(protocol -> protocol.getMergeService().handleRequest(request, _ -> {}));
            cluster.runFor(SECOND);
        }

        var read = (Reply.Value) cluster.sendGet(3, RETURNED_KEY, Context.EMPTY, Request.ReadMode.LATEST);
        assertThat(read.version()).isEqualTo(version);
        assertThat(cluster.sendGet(2, STRANDED_KEY, read.context(), Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REPLICA_BEHIND));
    }
}
