package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A transaction ends the expiry of a value or of its hash shortly before it passes. If the value survives, no replica may have shown it as expired. */
public final class ExtensionRace {
    private static final int READ_COUNT = 12;

    private final TransactionCluster cluster;
    private final SeededRandom random;
    private final Key field;
    private final long expiry;
    private final boolean isHash;
    private final List<String> absences = new ArrayList<>();
    private boolean isExtended;

    /** Starts the operations. */
    public ExtensionRace(TransactionCluster cluster, SeededRandom random, Key partition) {
        this.cluster = cluster;
        this.random = random;
        field = partition.withSortKey(encodeText("field"));
        long timeMicros = cluster.nodes.getClusterTimeMicros();
        expiry = timeMicros + random.nextLong(SECOND / 2, 3 * SECOND);
        isHash = random.nextBoolean();
        var item = new WriteItem(
                field, new Version(timeMicros, 0), encodeText("value"), isHash ? Versioned.NO_EXPIRY : expiry);
        sendRequest(drawReplica(), new Request.Write(0, List.of(item), Context.EMPTY, false), reply -> {
            if (reply instanceof Reply.Done done && isHash) {
                scheduleAction(0, () -> changeExpiry(new Expiration(expiry, false), done.context(), this::startRace));
            } else if (reply instanceof Reply.Done done) {
                startRace(done.context());
            }
        });
    }

    /** Call it once the replicas have converged, and the expiry has passed. */
    public void checkHistory() {
        if (cluster.getValue(drawReplica().getId(), field, Context.EMPTY) != null) {
            assertThat(absences)
                    .as("the reads that found no %s, with expiry=%d", field, expiry)
                    .isEmpty();
        } else {
            assertThat(isExtended)
                    .as("%s has expired after its extension", field)
                    .isFalse();
        }
    }

    private void startRace(Context context) {
        long remainingMicros = Math.max(1, expiry - cluster.nodes.getClusterTimeMicros());
        scheduleAction(
                Math.max(0, remainingMicros - random.drawBetween(10 * MILLISECOND, 3 * SECOND)),
                () -> changeExpiry(Expiration.NEVER, context, _ -> isExtended = true));
        for (int index = 0; index < READ_COUNT; index++) {
            scheduleAction(remainingMicros + random.nextLong(5 * SECOND), () -> startRead(context));
        }
    }

    private void changeExpiry(Expiration expiration, Context context, Consumer<Context> onChanged) {
        Step step = isHash ? new Step.ExpirePartition(field, expiration, true) : new Step.SetExpiry(field, expiration);
        sendRequest(drawReplica(), new Request.Transact(0, Transaction.of(step), context), reply -> {
            if (reply instanceof Reply.Transacted transacted
                    && transacted.outcome().getLastResult().number() > 0) {
                onChanged.accept(transacted.context());
            }
        });
    }

    private void startRead(Context context) {
        boolean isLastResort = random.nextBoolean();
        Request read = random.nextBoolean()
                ? new Request.Get(0, field, context, Request.ReadMode.LATEST, isLastResort, random.nextBoolean())
                : new Request.Scan(0, new KeyRange(field.toPartition(), null), 10, context, isLastResort);
        SimulatedNode replica = drawReplica();
        sendRequest(replica, read, reply -> {
            if ((reply instanceof Reply.Value result && result.value() == null)
                    || (reply instanceof Reply.Page page && page.items().isEmpty())) {
                absences.add("%s at %s, isLastResort=%s, time=%s"
                        .formatted(
                                read.getClass().getSimpleName(),
                                replica,
                                isLastResort,
                                cluster.nodes.getClusterTimeMicros()));
            }
        });
    }

    private SimulatedNode drawReplica() {
        return random.drawElement(cluster.nodes.getReplicas(field));
    }

    private static void sendRequest(SimulatedNode node, Request request, Consumer<Reply> onReply) {
        node.runAction(protocol -> protocol.handleRequest(request, onReply));
    }

    private void scheduleAction(long delayMicros, Runnable action) {
        cluster.nodes.getEnvironment().events().scheduleAfter(delayMicros, action);
    }
}
