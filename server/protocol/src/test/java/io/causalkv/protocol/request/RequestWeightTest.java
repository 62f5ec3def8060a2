package io.causalkv.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestWeightTest {
    @Test
    void countsPartitionKeyOfEachBatchItem() {
        List<WriteItem> deletes = IntStream.range(0, Limits.MAX_BATCH_ITEMS)
                .mapToObj(index -> Key.of("orders", null, "p".repeat(1000), Integer.toString(1000 + index)))
                .map(key -> new WriteItem(key, new Version(1, 1), null, Versioned.NO_EXPIRY))
                .toList();
        int keyBytes = deletes.stream()
                .mapToInt(item -> item.key().getEncoded().length)
                .sum();

        assertThat(RequestWeight.computeWeight(new Request.Write(1, deletes, Context.EMPTY, false)))
                .isBetween(keyBytes / 1024, 2 * keyBytes / 1024);
    }
}
