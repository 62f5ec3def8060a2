package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exception in the protocol stops a node, so no request that can be decoded may cause one. */
@Tag("process")
class AdversarialRequestTest {
    private static final int BATCH_COUNT = 10;
    private static final int BATCH_SIZE = 1000;
    private static final long MAX_POSITION = (1L << 55) - 1;

    private final Random random = new Random(1);
    private long timeMicros;

    @Test
    void answersEveryRequestAndKeepsServingOtherSessions(@TempDir Path directory) throws Exception {
        try (var cluster = TestCluster.startCluster(directory, UnaryOperator.identity());
                var connection = RawConnection.connectClient(cluster.getAddress(0), "")) {
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                timeMicros = ((Reply.NodeState) connection.exchangeMessages(new Request.Ping(0))).timeMicros();
                for (int id = 1; id <= BATCH_SIZE; id++) {
                    connection.sendBytes(createFrame(id));
                }
                for (int count = 0; count < BATCH_SIZE; count++) {
                    assertThat(connection.readReply().id()).isBetween(1L, (long) BATCH_SIZE);
                }
            }

            try (CausalKvClient client = cluster.createClientBuilder(1).connect()) {
                Session session = client.openSession();
                session.putText(Key.of("other", "key"), "value");
                assertThat(session.getText(Key.of("other", "key"))).contains("value");
                for (int index = 0; index < 4; index++) {
                    client.openSession().getValue(Key.of("items", null, "partition", "sort" + index));
                }
            }
            TestCluster.waitUntil(
                    "every version settles",
                    () -> cluster.getServer(2)
                                    .queryProtocol(protocol ->
                                            protocol.getDiagnostics().getUnsettledCount())
                                    .join()
                            == 0);
        }
    }

    /** Returns a request with extreme fields, sometimes with one byte after its id changed. */
    private byte[] createFrame(long id) {
        byte[] frame = RawConnection.encodeFrame(RequestCodec::writeRequest, createRequest(id));
        if (random.nextInt(4) == 0) {
            frame[random.nextInt(Integer.BYTES + 1 + Long.BYTES, frame.length)] = (byte) random.nextInt();
        }
        return frame;
    }

    private Request createRequest(long id) {
        Key key = createKey();
        Context context = createContext();
        return switch (random.nextInt(4)) {
            case 0 -> new Request.Get(id, key, context, chooseValue(Request.ReadMode.values()), random.nextBoolean());
            case 1 ->
                new Request.Scan(
                        id,
                        new KeyRange(key, random.nextBoolean() ? null : key.withSortKey(new byte[random.nextInt(2)])),
                        chooseValue(0, 1, Limits.MAX_SCAN_ITEMS),
                        context,
                        random.nextBoolean());
            case 2 -> new Request.Compact(id, context);
            default -> {
                long timestamp = chooseValue(timeMicros, timeMicros, createPosition(), Long.MIN_VALUE, Long.MAX_VALUE);
                byte[] value = random.nextBoolean() ? null : new byte[random.nextInt(3)];
                yield new Request.Write(id, key, value, new Version(timestamp, random.nextInt(3)), context);
            }
        };
    }

    private Key createKey() {
        return Key.of(
                "items", chooseValue(null, null, null, "site1", "nowhere"), "partition", "sort" + random.nextInt(4));
    }

    private Context createContext() {
        long timestamp = createPosition();
        List<Cap> caps = timestamp > 0 && random.nextInt(4) == 0
                ? List.of(new Cap(Math.min(timestamp - 1, createPosition()), NodeSet.of(createNodeId())))
                : List.of();
        Context context = Context.of(chooseValue(0, 0, 0, 0, 1, Integer.MAX_VALUE), timestamp, caps);
        for (int count = chooseValue(0, 0, 1, 2, 40); count > 0; count--) {
            long locator = chooseValue(createKey().getLocator(), random.nextLong(), 0L, Long.MAX_VALUE);
            context = context.addDot(
                    random.nextInt(8) == 0
                            ? Dot.forShard(createNodeId(), createPosition(), chooseValue(0, 1, 1_000_000))
                            : new Dot(createNodeId(), createPosition(), locator));
        }
        return context;
    }

    private long createPosition() {
        return random.nextInt(32) == 0
                ? chooseValue(timeMicros + 500_000, MAX_POSITION)
                : chooseValue(0L, 1L, timeMicros - random.nextInt(2_000_000), timeMicros - random.nextInt(1000));
    }

    private int createNodeId() {
        return chooseValue(0, 1, 2, 3, Limits.MAX_NODE_ID);
    }

    @SafeVarargs
    private <T> T chooseValue(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
