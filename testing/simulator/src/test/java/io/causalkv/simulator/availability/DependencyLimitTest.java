package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Known issues of sessions with many dependencies in shard 0, on the nodes 0, 1 and 2. With a fix, a test that is expected to fail ends as the one with one dependency fewer does. */
class DependencyLimitTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)));
    private static final long OUTAGE_MICROS = 60 * SECOND;
    private static final List<Key> KEYS = IntStream.range(0, 800)
            .mapToObj(number -> Key.of("k", "p" + number))
            .toList();
    private static final List<Key> SHARD_KEYS = listKeys(0);
    private static final Key UNWRITTEN_KEY = SHARD_KEYS.getLast();
    private static final Key OTHER_SHARD_KEY = listKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT, KEYS);

    @Test
    void servesAnUnwrittenKeyWith32UnreachableDependencies() {
        assertThat(readAfterOutageOfAllReplicas(32)).isInstanceOf(Reply.Value.class);
    }

    @Test
    void isExpectedToFailToServeAnUnwrittenKeyWith33UnreachableDependencies() {
        assertRefused(readAfterOutageOfAllReplicas(33), ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void writesWith256DependenciesThatNoLiveReplicaHolds() {
        cluster.cutLinks(OUTAGE_MICROS, 0, 2, 3, 4, 5);
        cluster.cutLinks(OUTAGE_MICROS, 1, 2, 3, 4, 5);
        Context token = writeKeys(256);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 1);
        cluster.runFor(5 * SECOND);

        assertThat(repeatWrite(token, 5).getLast()).isInstanceOf(Reply.Done.class);
    }

    @Test
    void writesWith255DependenciesThatALiveReplicaLacks() {
        assertThat(writeWhileReplicaLacksDependencies(255)).hasOnlyElementsOfType(Reply.Done.class);
    }

    /** The refusals end once the frontier covers the dependencies without that replica. */
    @Test
    void isExpectedToFailToWriteWith256DependenciesThatALiveReplicaLacks() {
        List<Reply> replies = writeWhileReplicaLacksDependencies(256);

        assertThat(replies.getLast()).isInstanceOf(Reply.Done.class);
        assertRefused(replies.getFirst(), ErrorCode.TOO_MANY_DEPENDENCIES);
    }

    private List<Reply> writeWhileReplicaLacksDependencies(int dependencyCount) {
        cluster.cutLinks(OUTAGE_MICROS, 2, 0, 1);
        return repeatWrite(writeKeys(dependencyCount), 4);
    }

    /** All replicas fail, the session writes to the other shard, and node 2 returns. */
    private Reply readAfterOutageOfAllReplicas(int dependencyCount) {
        cluster.cutLinks(OUTAGE_MICROS, 2, 0, 1);
        Context token = writeKeys(dependencyCount);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 1);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.PAUSE, 8 * SECOND, 2);
        cluster.runFor(3 * SECOND);
        var done = (Reply.Done) repeatWrite(token, 2).getLast();
        cluster.runFor(10 * SECOND);
        return cluster.sendGet(2, UNWRITTEN_KEY, done.context(), Request.ReadMode.LATEST);
    }

    /** Writes {@code keyCount} keys at node 0 at once, and returns the union of the replies' contexts. */
    private Context writeKeys(int keyCount) {
        var replies = new ArrayList<Reply>();
        for (Key key : SHARD_KEYS.subList(0, keyCount)) {
            Request.Write put = cluster.createPut(key);
            cluster.getNode(0).runAction(protocol -> protocol.handleRequest(put, replies::add));
        }
        cluster.runUntil(() -> replies.size() == keyCount, SECOND);
        Context token =
                replies.stream().map(reply -> ((Reply.Done) reply).context()).reduce(Context.EMPTY, Context::uniteWith);
        assertThat(token.getDotCount()).isEqualTo(keyCount);
        return token;
    }

    /** Sends a write of the other shard under {@code token} once a second, and returns the replies. */
    private List<Reply> repeatWrite(Context token, int attemptCount) {
        var replies = new ArrayList<Reply>();
        while (replies.size() < attemptCount) {
            Request.Write put = cluster.createPut(OTHER_SHARD_KEY);
            replies.add(cluster.sendRequest(3, new Request.Write(0, put.key(), put.value(), put.version(), token)));
            cluster.runFor(SECOND);
        }
        return replies;
    }

    private static List<Key> listKeys(int shardId) {
        return KEYS.stream()
                .filter(key -> MAP.getShards().get(shardId).equals(MAP.findShard(key.getLocator())))
                .toList();
    }

    private static void assertRefused(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
