package io.causalkv.backup.load;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.VersionedValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes one attempt to write a load's items, with the contract of {@link CausalKvClient#importValuesAsync}. */
@FunctionalInterface
public interface ItemWriter {
    CompletableFuture<Map<Integer, Failure>> writeItems(List<VersionedValue> items, boolean readsFirst);
}
