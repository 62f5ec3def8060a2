package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.wire.Request;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The commands that read whole partitions. */
final class ScanCommands {
    private ScanCommands() {}

    static void runExists(Execution execution, List<byte[]> arguments) {
        replyWithFirstItems(execution, arguments, items -> new RespValue.Numeric(items.size()));
    }

    static void runType(Execution execution, List<byte[]> arguments) {
        replyWithFirstItems(
                execution,
                arguments,
                items -> describeType(items.stream().map(ReadResult::key).toList()));
    }

    /** Returns the reply of TYPE, given the first key of the partition if it has any. */
    static RespValue describeType(List<Key> firstKeys) {
        return new RespValue.Status(
                firstKeys.isEmpty() ? "none" : PartitionHeader.isFieldKey(firstKeys.getFirst()) ? "hash" : "string");
    }

    /** Returns the whole partition of each argument after the command's name. */
    private static List<KeyRange> listPartitions(List<byte[]> arguments) {
        return ReadCommands.listStringKeys(arguments).stream()
                .map(key -> new KeyRange(key, null))
                .toList();
    }

    private static void replyWithFirstItems(
            Execution execution, List<byte[]> arguments, Function<List<ReadResult>, RespValue> replyBuilder) {
        readFirstItems(execution, arguments, items -> execution.finishWith(replyBuilder.apply(items)));
    }

    /** Passes the first item of each key that exists to {@code continuation}, without its value, and with the expiry of its string or hash. */
    static void readFirstItems(Execution execution, List<byte[]> arguments, Consumer<List<ReadResult>> continuation) {
        List<KeyRange> ranges = listPartitions(arguments);
        ranges.forEach(range -> execution.checkRight(range.start(), Right.READ));
        new FirstItemCollector(execution, ranges.iterator(), continuation).scanNextRange();
    }

    /** Reads the first item of each range, in order. */
    private static final class FirstItemCollector {
        private final Execution execution;
        private final Iterator<KeyRange> ranges;
        private final Consumer<List<ReadResult>> continuation;
        private final List<ReadResult> items = new ArrayList<>();

        FirstItemCollector(Execution execution, Iterator<KeyRange> ranges, Consumer<List<ReadResult>> continuation) {
            this.execution = execution;
            this.ranges = ranges;
            this.continuation = continuation;
        }

        void scanNextRange() {
            if (!ranges.hasNext()) {
                continuation.accept(items);
            } else if (execution.tryRequireMasking()) {
                execution
                        .getEngine()
                        .scanRange(
                                execution.getSession(),
                                ranges.next(),
                                1,
                                Request.ScanMode.FIRST_FIELD,
                                execution.handleWith(page -> {
                                    items.addAll(page.items());
                                    execution.submitStep(this::scanNextRange);
                                }));
            } else {
                findFirstItem(new FieldScanner(execution), ranges.next(), 1);
            }
        }

        /** Runs below feature level 6. The limit doubles with each empty page, since a hash may start with many expired fields. */
        private void findFirstItem(FieldScanner scanner, KeyRange range, int limit) {
            scanner.scanPage(range, limit, page -> {
                KeyRange remainingRange = page.remainingRange();
                if (!page.items().isEmpty()) {
                    // Only the key is needed, and the memory of the command's arguments covers it.
                    ReadResult item = page.items().getFirst();
                    long expiry = PartitionHeader.isFieldKey(item.key()) ? scanner.getExpiry() : item.expiry();
                    items.add(new ReadResult(item.key(), item.version(), null, expiry));
                } else if (remainingRange != null) {
                    execution.submitStep(
                            () -> findFirstItem(scanner, remainingRange, Math.min(2 * limit, Limits.MAX_SCAN_ITEMS)));
                    return;
                }
                execution.submitStep(this::scanNextRange);
            });
        }
    }
}
