package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import java.util.List;
import java.util.Locale;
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

    @Option(
            names = "--reverse",
            description = "Print the last items of the range, in descending order. Continue with --end.")
    private boolean isDescending;

    /** The JSON result; {@code nextKey} continues a scan that has not reached the end of its range. */
    record Result(List<Item> items, @Nullable String nextKey) {}

    @Override
    Function<Session, Runnable> prepareRequest() {
        if (limit < 1) {
            throw new IllegalArgumentException(String.format(Locale.ROOT, "--limit=%d must be positive", limit));
        }
        Key start = KeyText.parseKey(startText);
        var range = new KeyRange(
                start, endText == null ? null : start.withSortKey(KeyText.decodeField(endText)), isDescending);
        return session -> {
            ScanPage snapshot = new SnapshotScan(session::scanRange, session::getRange, limit).readSnapshot(range);
            KeyRange remaining = snapshot.remainingRange();
            return () -> printItems(new Result(
                    snapshot.items().stream().map(Item::of).toList(),
                    remaining == null
                            ? null
                            : SnapshotScan.getBoundary(remaining).toString()));
        };
    }

    private void printItems(Result result) {
        if (output.isJson()) {
            output.printResult(result, () -> "");
            return;
        }
        for (Item item : result.items()) {
            output.getOutputWriter().println(item.formatLine());
        }
        if (result.nextKey() != null) {
            output.printProgress((result.items().size() == limit ? "reached --limit" : "more items may follow")
                    + (isDescending ? "; continue before " : "; continue from ")
                    + result.nextKey());
        }
    }
}
