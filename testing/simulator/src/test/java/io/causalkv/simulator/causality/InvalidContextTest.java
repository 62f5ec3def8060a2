package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Contexts that no node has issued, sent while node 0 is cut off and capped. */
class InvalidContextTest {
    private static final List<Key> NAMED_KEYS = IntStream.range(0, 1000)
            .mapToObj(number -> Key.of("named", "p" + number))
            .filter(key -> ScriptedCluster.MAP.findShard(key.getLocator()).id() == 0)
            .limit(33)
            .toList();
    private static final Key OTHER_KEYSPACE_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @BeforeEach
    void cutOffOrigin() {
        cluster.cutLinks(600 * SECOND, 0, 1, 2, 3, 4, 5);
        // With a second member unreachable, nothing can prove that node 0 has committed no further write.
        cluster.cutLinks(600 * SECOND, 2, 1, 3, 4, 5);
        cluster.runFor(5 * SECOND);
        assertThat(getFrontier().hasCap(0)).isTrue();
    }

    @Test
    void inventedDotsLeaveKeysOfAnotherKeyspaceReadable() {
        Context invented = inventDots(NAMED_KEYS, NAMED_KEYS.size());

        for (int round = 0; round < 8; round++) {
            createRequests(invented).forEach(request -> cluster.sendRequest(1, request));
            cluster.runFor(SECOND);
        }

        expectReadable(NAMED_KEYS);
    }

    @Test
    void writerThatInheritsInventedDotsLeavesTheirKeysReadable() {
        List<Key> keys = ScriptedCluster.getKeys(0).subList(0, 33);
        Key carrier = ScriptedCluster.getKeys(1).getFirst();
        repeatWrite(carrier, inventDots(keys, keys.size()));
        var read = (Reply.Value) cluster.sendGet(1, carrier, getFrontier(), Request.ReadMode.LATEST);

        assertThat(repeatWrite(ScriptedCluster.getKeys(1).getLast(), read.context()))
                .isInstanceOf(Reply.Done.class);

        expectReadable(keys);
        assertThat(cluster.sendGet(1, keys.getFirst(), read.context(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void writesDespiteTooManyUnreachableDotsOfAnotherKeyspace() {
        Reply reply = repeatWrite(OTHER_KEYSPACE_KEY, inventDots(NAMED_KEYS, 2 * Limits.MAX_WRITE_DOTS));

        Context context = ((Reply.Done) reply).context();
        assertThat(cluster.sendGet(1, NAMED_KEYS.getFirst(), context, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        assertThat(cluster.sendGet(1, NAMED_KEYS.getFirst(), getFrontier(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
    }

    @Test
    void refusesMoreCapsThanAnyFrontierHas() {
        long timestamp = getFrontier().getTimestamp();
        List<Cap> caps = IntStream.range(0, 4096)
                .mapToObj(nodeId -> new Cap(nodeId + 1, NodeSet.of(nodeId)))
                .toList();

        expectRefusals(Context.of(0, timestamp, caps), ErrorCode.TOKEN_INVALID);
    }

    @Test
    void refusesMoreDotsThanAClientSends() {
        expectRefusals(inventDots(NAMED_KEYS, Limits.MAX_CONTEXT_DOTS + 1), ErrorCode.TOKEN_INVALID);
    }

    private void expectReadable(List<Key> keys) {
        for (Key key : keys) {
            assertThat(cluster.sendGet(1, key, getFrontier(), Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Value.class);
        }
    }

    private Context getFrontier() {
        return cluster.getDiagnostics(1).frontier();
    }

    private Context inventDots(List<Key> keys, int dotCount) {
        long timestamp = getFrontier().getTimestamp();
        return getFrontier()
                .addDots(IntStream.range(0, dotCount)
                        .mapToObj(index -> new Dot(
                                0,
                                timestamp - index,
                                keys.get(index % keys.size()).getLocator()))
                        .toArray(Dot[]::new));
    }

    private Request createWrite(Key key, Context context) {
        Request.Write put = cluster.createPut(key);
        return new Request.Write(0, key, put.value(), put.version(), context);
    }

    /** Writes once a second for longer than any handoff takes, and returns the last reply. */
    private Reply repeatWrite(Key key, Context context) {
        for (int round = 0; round < 8; round++) {
            cluster.sendRequest(1, createWrite(key, context));
            cluster.runFor(SECOND);
        }
        return cluster.sendRequest(1, createWrite(key, context));
    }

    private List<Request> createRequests(Context context) {
        return List.of(
                new Request.Compact(0, context),
                new Request.Get(0, OTHER_KEYSPACE_KEY, context, Request.ReadMode.LATEST, true),
                new Request.Scan(0, new KeyRange(OTHER_KEYSPACE_KEY, null), 10, context, true),
                createWrite(OTHER_KEYSPACE_KEY, context));
    }

    private void expectRefusals(Context context, ErrorCode expectedCode) {
        for (Request request : createRequests(context)) {
            assertThat(cluster.sendRequest(1, request))
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.code()).isEqualTo(expectedCode));
        }
    }
}
