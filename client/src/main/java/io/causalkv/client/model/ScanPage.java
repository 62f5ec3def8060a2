package io.causalkv.client.model;

import io.causalkv.core.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive items of a partition, from one causally consistent snapshot.
 *
 * @param items in the order of the range; there may be fewer than the limit, even none, before the end of the range
 * @param remainingRange the range of the next page, or null at the end
 */
public record ScanPage(List<ReadResult> items, @Nullable KeyRange remainingRange) {}
