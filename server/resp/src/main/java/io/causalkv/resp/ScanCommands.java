package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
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
                items -> new RespValue.Status(
                        items.isEmpty()
                                ? "none"
                                : items.getFirst().key().getSortKey().length == 0 ? "string" : "hash"));
    }

    static void runHgetall(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, page -> copyFields(execution, page, true), RespValue::ofMap);
    }

    static void runHkeys(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, page -> copyFields(execution, page, false), RespValue::ofArray);
    }

    static void runHvals(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, page -> copyValues(execution, page), RespValue::ofArray);
    }

    static void runHlen(Execution execution, List<byte[]> arguments) {
        replyWithHash(
                execution,
                arguments,
                page -> List.of(page.size()),
                itemCounts -> new RespValue.Numeric(
                        itemCounts.stream().mapToLong(Integer::longValue).sum()));
    }

    /** Returns the whole partition of each argument after the command's name. */
    static List<KeyRange> listPartitions(List<byte[]> arguments) {
        return ReadCommands.listStringKeys(arguments).stream()
                .map(key -> new KeyRange(key, null))
                .toList();
    }

    static List<RespValue> listFields(List<ReadResult> items, boolean withValues) {
        var elements = new ArrayList<RespValue>();
        for (ReadResult item : items) {
            elements.add(new RespValue.Bulk(item.key().getSortKey()));
            if (withValues) {
                elements.add(new RespValue.Bulk(item.value()));
            }
        }
        return elements;
    }

    private static List<RespValue> copyFields(Execution execution, List<ReadResult> page, boolean withValues) {
        return reserveElements(execution, listFields(page, withValues));
    }

    private static List<RespValue> copyValues(Execution execution, List<ReadResult> page) {
        return reserveElements(
                execution,
                page.stream()
                        .<RespValue>map(item -> new RespValue.Bulk(item.value()))
                        .toList());
    }

    private static List<RespValue> reserveElements(Execution execution, List<RespValue> elements) {
        execution.reserveMemory(
                elements.stream().mapToLong(RespValue::getByteCount).sum());
        return elements;
    }

    private static void replyWithFirstItems(
            Execution execution, List<byte[]> arguments, Function<List<ReadResult>, RespValue> replyBuilder) {
        readFirstItems(execution, arguments, items -> execution.finishWith(replyBuilder.apply(items)));
    }

    /** Passes the first item of each key that exists to {@code continuation}, without its value. */
    static void readFirstItems(Execution execution, List<byte[]> arguments, Consumer<List<ReadResult>> continuation) {
        List<KeyRange> ranges = listPartitions(arguments);
        ranges.forEach(range -> execution.checkRight(range.start(), Right.READ));
        new FirstItemCollector(execution, ranges.iterator(), continuation).scanNextRange();
    }

    /** Reads all fields from one snapshot. Each item repeats the hash's key, so {@code pageConverter} must not keep it. */
    private static <T> void replyWithHash(
            Execution execution,
            List<byte[]> arguments,
            Function<List<ReadResult>, List<T>> pageConverter,
            Function<List<T>, RespValue> replyBuilder) {
        execution.checkRight(RedisKeys.toStringKey(arguments.get(1)), Right.READ);
        KeyRange fields = RedisKeys.findFieldRange(arguments.get(1));
        if (fields == null) {
            execution.finishWith(replyBuilder.apply(List.of()));
        } else {
            execution
                    .getEngine()
                    .readRange(
                            execution.getSession(),
                            fields,
                            Limits.MAX_SCAN_ITEMS,
                            pageConverter,
                            execution::releaseAllMemory,
                            execution.replyWith(replyBuilder));
        }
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
            if (ranges.hasNext()) {
                findFirstItem(ranges.next());
            } else {
                continuation.accept(items);
            }
        }

        private void findFirstItem(KeyRange range) {
            execution.getEngine().scanRange(execution.getSession(), range, 1, execution.handleWith(page -> {
                if (page.items().isEmpty() && page.remainingRange() != null) {
                    KeyRange remainingRange = page.remainingRange();
                    execution.submitStep(() -> findFirstItem(remainingRange));
                } else {
                    // Only the key is needed, and the memory of the command's arguments covers it.
                    page.items()
                            .forEach(
                                    item -> items.add(new ReadResult(item.key(), item.version(), null, item.expiry())));
                    execution.submitStep(this::scanNextRange);
                }
            }));
        }
    }
}
