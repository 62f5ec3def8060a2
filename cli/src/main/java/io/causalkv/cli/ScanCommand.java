package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "Print a snapshot of a partition in order, one item per line: key, tab, value.")
final class ScanCommand extends SessionCommand {
    @Parameters(paramLabel = "KEY", description = "The partition, or its first key to print: " + KEY_DESCRIPTION)
    private String startText = "";

    @Option(names = "--end", paramLabel = "SORT", description = "The sort key to stop before.")
    private @Nullable String endText;

    @Option(names = "--limit", paramLabel = "N", description = "The most items to print. Default: ${DEFAULT-VALUE}.")
    private int limit = 1000;

    /** The JSON result; {@code nextKey} continues a scan that reached the limit. */
    record Result(List<Item> items, @Nullable String nextKey) {}

    @Override
    Function<Session, Runnable> prepareRequest() {
        if (limit < 1) {
            throw new IllegalArgumentException(String.format(Locale.ROOT, "--limit=%d must be positive", limit));
        }
        Key start = KeyText.parseKey(startText);
        var range = new KeyRange(start, endText == null ? null : start.withSortKey(KeyText.decodeField(endText)));
        return session -> {
            ScanPage snapshot = readSnapshot(session, range);
            KeyRange remaining = snapshot.remainingRange();
            return () -> printItems(new Result(
                    snapshot.items().stream().map(Item::of).toList(),
                    remaining == null ? null : remaining.start().toString()));
        };
    }

    /**
     * Returns the first {@code limit} items of {@code range} from one snapshot. Each page is a snapshot of its own, so
     * further pages serve only to find the end of those items, up to which the range is then read again as a whole.
     */
    private ScanPage readSnapshot(Session session, KeyRange range) {
        ScanPage page = readPage(session, range, 0);
        while (isIncomplete(page, page.items().size())) {
            KeyRange remaining = findRemainingRange(session, page);
            List<ReadResult> items =
                    session.getRange(remaining == null ? range : new KeyRange(range.start(), remaining.start()));
            // Concurrent writes may have added items, or deleted some.
            page = items.size() <= limit
                    ? new ScanPage(items, remaining)
                    : new ScanPage(
                            items.subList(0, limit),
                            new KeyRange(items.get(limit).key(), range.end()));
        }
        return page;
    }

    /** Returns what follows the first {@code limit} items, which begin with {@code firstPage}, or null if nothing does. */
    private @Nullable KeyRange findRemainingRange(Session session, ScanPage firstPage) {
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
            page = readPage(session, Objects.requireNonNull(page.remainingRange()), itemCount);
        }
    }

    private boolean isIncomplete(ScanPage lastPage, int itemCount) {
        return lastPage.remainingRange() != null && itemCount < limit;
    }

    private ScanPage readPage(Session session, KeyRange range, int previousItemCount) {
        return session.scanRange(range, Math.min(limit - previousItemCount, Limits.MAX_SCAN_ITEMS));
    }

    private void printItems(Result result) {
        if (output.isJson()) {
            output.printResult(result, () -> "");
            return;
        }
        for (Item item : result.items()) {
            // JSON quoting keeps a value with line breaks or control characters on one line.
            output.getOutputWriter()
                    .println(item.key() + "\t"
                            + (item.value() == null
                                    ? "base64:" + item.valueBase64()
                                    : OutputOptions.formatJson(item.value())));
        }
        if (result.nextKey() != null) {
            output.printProgress("reached --limit; continue from " + result.nextKey());
        }
    }
}
