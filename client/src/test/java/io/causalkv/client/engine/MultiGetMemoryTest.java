package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MultiGetMemoryTest extends EngineFixture {
    private static final Key REFUSED_KEY = Key.of("listings", "refused");

    @Test
    void reportsEachValueAsItArrivesAndEndsAllReadsAtARefusal() {
        cluster.nodes.forEach(node -> node.interceptor = request -> request instanceof Request.Get get
                ? get.key().equals(REFUSED_KEY)
                        ? new Reply.Failure(get.id(), ErrorCode.RECOVERING, "starting")
                        : new Reply.Value(get.id(), get.context(), new Version(1, 0), VALUE, Long.MAX_VALUE)
                : null);
        var reportedBytes = new ArrayList<Long>();

        Outcome<List<ReadResult>> outcome = cluster.runOperation(callback -> engine.getValues(
                session,
                List.of(KEY, REFUSED_KEY),
                addedBytes -> {
                    reportedBytes.add(addedBytes);
                    throw new InvalidInputException(ErrorCode.OVERLOADED, "no memory");
                },
                callback));
        int requestCount = cluster.listRequests(Request.Get.class).size();
        cluster.runFor(1_000_000);

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(reportedBytes).containsExactly((long) VALUE.length);
        assertThat(cluster.listRequests(Request.Get.class)).hasSize(requestCount);
    }
}
