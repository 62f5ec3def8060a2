package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.server.config.ServerLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that stop reading, or send more than the node has memory for. */
@Tag("process")
class BackpressureTest {
    private static final long CLIENT_BUFFER_BYTES = 24L << 20;
    private static final int MAX_REQUESTS_IN_FLIGHT = 64;
    private static final Key LARGE_KEY = Key.of("items", "large");
    private static final Key SMALL_KEY = Key.of("items", "small");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        var limits = new ServerLimits(1024, MAX_REQUESTS_IN_FLIGHT, CLIENT_BUFFER_BYTES, 32L << 20, 3000, 100, 0, 0);
        cluster = TestCluster.startCluster(directory, config -> config.withLimits(limits));
        try (CausalKvClient client = cluster.createClientBuilder(0).connect()) {
            Session session = client.openSession();
            session.putValue(LARGE_KEY, new byte[Limits.MAX_VALUE_BYTES]);
            session.putText(SMALL_KEY, "small");
        }
        cluster.waitUntilConverged(2);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void boundsMemoryOfClientsThatStopReadingAndClosesThem() throws Exception {
        long stalledBefore = cluster.readMetric(0, "stalled_connections_total");
        var stalledClients = new ArrayList<RawConnection>();
        for (int index = 0; index < 20; index++) {
            stalledClients.add(connectClient());
            for (int id = 1; id <= 250; id++) {
                stalledClients.getLast().sendRequest(createGet(id, LARGE_KEY));
            }
        }

        try (RawConnection bystander = connectClient()) {
            waitUntil("all stalled clients are closed or answered", () -> {
                assertThat(cluster.readMetric(0, "client_buffered_bytes")).isLessThan(2 * CLIENT_BUFFER_BYTES);
                assertThat(bystander.exchangeMessages(createGet(1, SMALL_KEY))).isInstanceOf(Reply.Value.class);
                return cluster.readMetric(0, "stalled_connections_total") > stalledBefore
                        && cluster.readMetric(0, "client_buffered_bytes") == 0;
            });
        }
        for (RawConnection connection : stalledClients) {
            connection.close();
        }
    }

    @Test
    void resumesPausedClientWhenItReadsAgain() throws Exception {
        int requestCount = 20;
        try (RawConnection connection = connectClient()) {
            for (int id = 1; id <= requestCount; id++) {
                connection.sendRequest(createGet(id, LARGE_KEY));
            }
            waitUntil("replies are buffered", () -> cluster.readMetric(0, "client_buffered_bytes") > 4 << 20);

            var answeredIds = new HashSet<Long>();
            for (int count = 0; count < requestCount; count++) {
                Reply reply = connection.readReply();
                answeredIds.add(reply.id());
                if (reply instanceof Reply.Failure failure) {
                    assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
                } else {
                    assertThat(((Reply.Value) reply).value()).hasSize(Limits.MAX_VALUE_BYTES);
                }
            }
            assertThat(answeredIds).hasSize(requestCount);
        }
    }

    @Test
    void discardsLargeRequestForWhichThereIsNoMemory() throws Exception {
        byte[] frame = RawConnection.encodeFrame(
                RequestCodec::writeRequest, new Request.Admin(5, "status", new byte[15 << 20]));
        int headBytes = frame.length - 1;
        try (RawConnection first = connectClient();
                RawConnection second = connectClient()) {
            first.sendBytes(Arrays.copyOf(frame, headBytes));
            waitUntil("the first is buffered", () -> cluster.readMetric(0, "client_buffered_bytes") >= headBytes);

            second.sendBytes(frame);

            second.expectFailure(5, ErrorCode.OVERLOADED);
            assertThat(second.exchangeMessages(createGet(6, SMALL_KEY))).isInstanceOf(Reply.Value.class);
        }
    }

    @Test
    void refusesRequestsBeyondTheLimitInFlight() throws Exception {
        try (RawConnection connection = connectClient()) {
            long timeMicros = ((Reply.NodeState) connection.exchangeMessages(new Request.Ping(0))).timeMicros();
            var frames = new ByteArrayOutputStream();
            for (int id = 1; id <= MAX_REQUESTS_IN_FLIGHT; id++) {
                frames.write(RawConnection.encodeFrame(
                        RequestCodec::writeRequest,
                        new Request.Write(id, SMALL_KEY, new byte[1], new Version(timeMicros, id), Context.EMPTY)));
            }
            connection.sendBytes(frames.toByteArray());

            List<Reply> replies = new ArrayList<>();
            while (replies.size() < MAX_REQUESTS_IN_FLIGHT) {
                replies.add(connection.readReply());
            }
            assertThat(replies).filteredOn(Reply.Done.class::isInstance).hasSize(MAX_REQUESTS_IN_FLIGHT / 2);
            assertThat(replies)
                    .filteredOn(Reply.Failure.class::isInstance)
                    .allMatch(reply -> ((Reply.Failure) reply).code() == ErrorCode.OVERLOADED);
        }
    }

    private static RawConnection connectClient() throws IOException {
        return RawConnection.connectClient(cluster.getAddress(0), "");
    }

    private static Request createGet(long id, Key key) {
        return new Request.Get(id, key, Context.EMPTY, Request.ReadMode.LATEST, true);
    }
}
