package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.transaction.TransactionCounter;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.HostProfile;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.FaultInjector;
import io.causalkv.simulator.scenario.Scope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sites of a {@link ScriptedCluster} without its oracle, so that a script can use any key and value. Requests go straight to a
 * node. {@link #KEY} is in shard 0, which node 0 leads.
 */
public final class TransactionCluster {
    public static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    /** Tombstones are purged within {@link #PURGE_MICROS}. */
    public static final ProtocolConfig SHORT_AGE_CONFIG = ScriptedCluster.createConfig(SECOND, 1 << 16, 4);

    public static final long PURGE_MICROS = 30 * SECOND;

    /** Selects peer messages. */
    public interface DropFilter {
        boolean isDropped(int senderId, int receiverId, PeerMessage message);
    }

    public final SimulatedCluster nodes;
    private final Environment environment;
    private final FaultInjector faults;

    public TransactionCluster(ClusterMap map, ProtocolConfig config) {
        this(map, config, 1);
    }

    public TransactionCluster(ClusterMap map, ProtocolConfig config, long seed) {
        environment = new Environment(seed, Trace.NONE);
        nodes = new SimulatedCluster(environment, map, config, HostProfile.DEFAULT, new ClusterObserver() {});
        faults = new FaultInjector(nodes);
        runFor(5 * SECOND);
    }

    /** Starts a cluster in which node 0 has been elected. */
    public static TransactionCluster startWithLeader(ProtocolConfig config) {
        var cluster = new TransactionCluster(ScriptedCluster.MAP, config);
        assertThat(cluster.getLatest(0, KEY)).isNull();
        return cluster;
    }

    public static Key createItemKey(int number) {
        return KEY.withSortKey(encodeText("item" + number));
    }

    public static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    public static TransactionOutcome toOutcome(Reply reply) {
        assertThat(reply).isInstanceOf(Reply.Transacted.class);
        return ((Reply.Transacted) reply).outcome();
    }

    public static void assertRefusal(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure ->
                                assertThat(failure.code()).as(failure.message()).isEqualTo(expectedCode));
    }

    public void runFor(long durationMicros) {
        environment.events().runFor(durationMicros);
    }

    public void runUntil(BooleanSupplier condition, long timeoutMicros) {
        assertThat(environment.events().runUntil(condition, MILLISECOND, timeoutMicros))
                .as("the condition holds within timeoutMicros=%d", timeoutMicros)
                .isTrue();
    }

    public void scheduleRepeating(long intervalMicros, Runnable action) {
        environment.events().scheduleRepeating(intervalMicros, action);
    }

    public void injectFault(Fault.Action action, long durationMicros, int... nodeIds) {
        faults.scheduleFault(new Fault(action, Scope.ofNodes(nodeIds), 0, durationMicros));
        runFor(0);
    }

    /** Drops the messages of {@code types} that are sent to {@code receiverId}. */
    public void dropMessages(long durationMicros, int receiverId, Class<?>... types) {
        for (Class<?> type : types) {
            injectFault(
                    Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND)
                            .restrictToType(type),
                    durationMicros,
                    receiverId);
        }
    }

    /** Drops the peer messages that {@code filter} selects, also on a route through other nodes. */
    public void setDropFilter(DropFilter filter) {
        nodes.setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                boolean isDropped = message instanceof PeerMessage.RouteEnvelope envelope
                        ? filter.isDropped(envelope.sourceId(), envelope.destinationId(), envelope.content())
                        : filter.isDropped(senderId, receiverId, message);
                return isDropped ? null : message;
            }
        });
    }

    public CompletableFuture<Reply> startRequest(int nodeId, Request request) {
        var reply = new CompletableFuture<Reply>();
        nodes.getNode(nodeId)
                .runAction(protocol -> protocol.handleRequest(
                        request, result -> assertThat(reply.complete(result)).isTrue()));
        return reply;
    }

    public CompletableFuture<Reply> startTransaction(int nodeId, Transaction transaction) {
        return startRequest(nodeId, new Request.Transact(0, transaction, Context.EMPTY));
    }

    public Reply awaitReply(CompletableFuture<Reply> reply) {
        runUntil(reply::isDone, 10 * SECOND);
        return reply.join();
    }

    public Reply sendRequest(int nodeId, Request request) {
        return awaitReply(startRequest(nodeId, request));
    }

    public Reply sendTransaction(int nodeId, Transaction transaction) {
        return awaitReply(startTransaction(nodeId, transaction));
    }

    public TransactionOutcome runTransaction(int nodeId, Transaction transaction) {
        return toOutcome(sendTransaction(nodeId, transaction));
    }

    /** Returns a plain write with the present time as its version. It deletes if {@code text} is null. */
    public Request.Write createWrite(Key key, @Nullable String text) {
        return new Request.Write(
                0,
                key,
                text == null ? null : encodeText(text),
                new Version(nodes.getClusterTimeMicros(), 7),
                Context.EMPTY);
    }

    /** Returns the context of the acknowledgment. */
    public Context sendWrite(int nodeId, Request.Write write) {
        Reply reply = sendRequest(nodeId, write);
        assertThat(reply).isInstanceOf(Reply.Done.class);
        return ((Reply.Done) reply).context();
    }

    @Nullable
    public String getLatest(int nodeId, Key key) {
        WriteItem item = runTransaction(nodeId, Transaction.of(new Step.Read(key)))
                .getLastResult()
                .findItem();
        return decodeText(item == null ? null : item.value());
    }

    @Nullable
    public String getValue(int nodeId, Key key, Context context) {
        Reply reply = sendRequest(nodeId, new Request.Get(0, key, context, Request.ReadMode.LATEST, false));
        assertThat(reply).isInstanceOf(Reply.Value.class);
        return decodeText(((Reply.Value) reply).value());
    }

    /** Waits until the frontier has passed all writes, and checks a plain get at each replica. */
    public void assertValueEverywhere(Key key, @Nullable String expected) {
        runFor(SECOND);
        for (SimulatedNode replica : nodes.getReplicas(key)) {
            assertThat(getValue(replica.getId(), key, Context.EMPTY))
                    .as("%s", replica)
                    .isEqualTo(expected);
        }
    }

    /** Returns the unsettled items at {@code nodeId} that transactions have written. */
    public List<HeldEntry> listResults(int nodeId) {
        return nodes.getNode(nodeId).getProtocol().listUnsettled().stream()
                .filter(held -> held.entry() instanceof Entry.Write write && write.isResult())
                .toList();
    }

    public long getCount(int nodeId, TransactionCounter counter) {
        return nodes.getNode(nodeId).getProtocol().getTransactionCount(counter);
    }

    private static @Nullable String decodeText(byte @Nullable [] value) {
        return value == null ? null : new String(value, StandardCharsets.UTF_8);
    }
}
