package io.causalkv.cli;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads up to {@code limit} items from one snapshot. Each page is a snapshot of its own, so further pages serve only to
 * find the end of those items, up to which the range is then read again as a whole.
 *
 * @param pageReader see {@link io.causalkv.client.Session#scanRange}
 * @param rangeReader see {@link io.causalkv.client.Session#getRange}
 */
record SnapshotScan(
        BiFunction<KeyRange, Integer, ScanPage> pageReader,
        Function<KeyRange, List<ReadResult>> rangeReader,
        int limit) {
    /** Returns fewer than {@code limit} items and a remaining range only under concurrent deletes. */
    ScanPage readSnapshot(KeyRange range) {
        ScanPage firstPage = readPage(range, 0);
        if (!isIncomplete(firstPage, firstPage.items().size())) {
            return firstPage;
        }
        ScanPage snapshot = readPrefix(range, findRemainingRange(firstPage));
        KeyRange remaining = snapshot.remainingRange();
        if (remaining == null || snapshot.items().size() >= limit) {
            return snapshot;
        }
        // Concurrent deletes have shortened the prefix, so it is read once more, with a page in reserve if that fits.
        try {
            return readPrefix(
                    range, pageReader.apply(remaining, Limits.MAX_SCAN_ITEMS).remainingRange());
        } catch (CausalKvException exception) {
            if (exception.getCode() != ErrorCode.FRAME_TOO_LARGE) {
                throw exception;
            }
            return readPrefix(
                    range, readPage(remaining, snapshot.items().size()).remainingRange());
        }
    }

    /** Returns the boundary between {@code remaining} and the pages before it. */
    static Key getBoundary(KeyRange remaining) {
        return remaining.isDescending() ? Objects.requireNonNull(remaining.end()) : remaining.start();
    }

    /** Reads {@code range} up to the start of {@code remaining}, and cuts the result at the limit. */
    private ScanPage readPrefix(KeyRange range, @Nullable KeyRange remaining) {
        List<ReadResult> items = rangeReader.apply(range.takeUntil(remaining == null ? null : getBoundary(remaining)));
        return items.size() <= limit
                ? new ScanPage(items, remaining)
                : new ScanPage(
                        items.subList(0, limit),
                        range.resumeAt(items.get(range.isDescending() ? limit - 1 : limit)
                                .key()));
    }

    /** Returns what follows the first {@code limit} items, which begin with {@code firstPage}, or null if nothing does. */
    private @Nullable KeyRange findRemainingRange(ScanPage firstPage) {
        int itemCount = 0;
        long byteCount = 0;
        ScanPage page = firstPage;
        while (true) {
            for (ReadResult item : page.items()) {
                byteCount += Limits.computeItemBytes(
                        item.key().getSortKey().length, Objects.requireNonNull(item.value()).length);
                if (byteCount > Limits.MAX_RANGE_BYTES) {
                    throw new CausalKvException(new Failure(
                            ErrorCode.FRAME_TOO_LARGE,
                            String.format(
                                    Locale.ROOT,
                                    "a snapshot has at most %d bytes, which hold the first %d items; lower --limit=%d",
                                    Limits.MAX_RANGE_BYTES,
                                    itemCount,
                                    limit)));
                }
                itemCount++;
            }
            if (!isIncomplete(page, itemCount)) {
                return page.remainingRange();
            }
            page = readPage(Objects.requireNonNull(page.remainingRange()), itemCount);
        }
    }

    private boolean isIncomplete(ScanPage lastPage, int itemCount) {
        return lastPage.remainingRange() != null && itemCount < limit;
    }

    private ScanPage readPage(KeyRange range, int previousItemCount) {
        return pageReader.apply(range, Math.min(limit - previousItemCount, Limits.MAX_SCAN_ITEMS));
    }
}
