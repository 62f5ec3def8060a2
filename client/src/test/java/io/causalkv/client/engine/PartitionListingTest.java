package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionListingTest extends EngineFixture {
    private static final Key REFUSED_KEY = Key.of("carts", "bob");

    @Test
    void refusedPartitionFailsOnlyAListingThatRequiresIt() {
        cluster.map = cluster.map.withProperties(cluster.map.getProperties().withFeatureLevel(6));
        restartEngine(CONFIG);
        List<PartitionSlice.Partition> partitions = Stream.of(
                        new PartitionSlice.Partition(KEY, true), new PartitionSlice.Partition(REFUSED_KEY, false))
                .sorted(Comparator.comparing(PartitionSlice.Partition::key))
                .toList();
        cluster.nodes.forEach(node -> node.interceptor = request -> {
            if (request instanceof Request.ListPartitions) {
                return new Reply.Partitions(request.id(), Context.EMPTY, new PartitionSlice(partitions, null), 0);
            }
            return request instanceof Request.Scan
                    ? new Reply.Failure(request.id(), ErrorCode.REPLICA_BEHIND, "refused")
                    : null;
        });

        assertThat(runListing(KEY::equals).getResult().partitions())
                .extracting(PartitionSlice.Partition::key)
                .containsExactly(KEY);
        assertThat(runListing(REFUSED_KEY::equals).getFailure().code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    private Outcome<PartitionSlice> runListing(Predicate<Key> isRequired) {
        return cluster.runOperation(callback -> engine.listPartitions(session, "carts", null, 2, isRequired, callback));
    }
}
