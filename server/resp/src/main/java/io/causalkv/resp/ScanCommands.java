package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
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
    /** How much of a range a command reads. All items of one range are read from one snapshot. */
    enum Extent {
        FIRST_ITEM,
        ALL_ITEMS
    }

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

    /** No key expires, which Redis reports as -1. An absent key is -2. */
    static void runTtl(Execution execution, List<byte[]> arguments) {
        replyWithFirstItems(execution, arguments, items -> new RespValue.Numeric(items.isEmpty() ? -2 : -1));
    }

    static void runHgetall(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, items -> RespValue.ofMap(listFields(items, true)));
    }

    static void runHkeys(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, items -> RespValue.ofArray(listFields(items, false)));
    }

    static void runHvals(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, ReadCommands::toValues);
    }

    static void runHlen(Execution execution, List<byte[]> arguments) {
        replyWithHash(execution, arguments, items -> new RespValue.Numeric(items.size()));
    }

    /** Returns the whole partition of each argument after the command's name. */
    static List<KeyRange> listPartitions(List<byte[]> arguments) {
        return ReadCommands.listStringKeys(arguments).stream()
                .map(key -> new KeyRange(key, null))
                .toList();
    }

    /** Reads the ranges in order, and passes the {@code extent} of each to {@code continuation}. */
    static void collectItems(
            Execution execution, List<KeyRange> ranges, Extent extent, Consumer<List<ReadResult>> continuation) {
        ranges.forEach(range -> execution.checkRight(range.start(), Right.READ));
        new Collector(execution, ranges.iterator(), extent, continuation).scanNextRange();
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

    private static void replyWithFirstItems(
            Execution execution, List<byte[]> arguments, Function<List<ReadResult>, RespValue> replyBuilder) {
        collectItems(
                execution,
                listPartitions(arguments),
                Extent.FIRST_ITEM,
                items -> execution.finishWith(replyBuilder.apply(items)));
    }

    private static void replyWithHash(
            Execution execution, List<byte[]> arguments, Function<List<ReadResult>, RespValue> replyBuilder) {
        execution.checkRight(RedisKeys.toStringKey(arguments.get(1)), Right.READ);
        KeyRange fields = RedisKeys.findFieldRange(arguments.get(1));
        collectItems(
                execution,
                fields == null ? List.of() : List.of(fields),
                Extent.ALL_ITEMS,
                items -> execution.finishWith(replyBuilder.apply(items)));
    }

    private static final class Collector {
        private final Execution execution;
        private final Iterator<KeyRange> ranges;
        private final Extent extent;
        private final Consumer<List<ReadResult>> continuation;
        private final List<ReadResult> items = new ArrayList<>();
        private long byteCount;

        Collector(
                Execution execution,
                Iterator<KeyRange> ranges,
                Extent extent,
                Consumer<List<ReadResult>> continuation) {
            this.execution = execution;
            this.ranges = ranges;
            this.extent = extent;
            this.continuation = continuation;
        }

        void scanNextRange() {
            if (!ranges.hasNext()) {
                continuation.accept(items);
            } else if (extent == Extent.FIRST_ITEM) {
                findFirstItem(ranges.next());
            } else {
                execution
                        .getEngine()
                        .readRange(
                                execution.getSession(),
                                ranges.next(),
                                Limits.MAX_SCAN_ITEMS,
                                page -> execution.reserveMemory(countBytes(page)),
                                execution.handleWith(this::finishRange));
            }
        }

        private void findFirstItem(KeyRange range) {
            execution.getEngine().scanRange(execution.getSession(), range, 1, execution.handleWith(page -> {
                if (page.items().isEmpty() && page.remainingRange() != null) {
                    KeyRange remainingRange = page.remainingRange();
                    execution.submitStep(() -> findFirstItem(remainingRange));
                } else {
                    // Only the key is needed, and the memory of the command's arguments covers it.
                    finishRange(page.items().stream()
                            .map(item -> new ReadResult(item.key(), item.version(), null))
                            .toList());
                }
            }));
        }

        private void finishRange(List<ReadResult> added) {
            byteCount += countBytes(added);
            if (byteCount > Limits.MAX_RANGE_BYTES) {
                throw new InvalidInputException(
                        ErrorCode.FRAME_TOO_LARGE, "the command reads more than " + Limits.MAX_RANGE_BYTES + " bytes");
            }
            items.addAll(added);
            execution.submitStep(this::scanNextRange);
        }

        private static long countBytes(List<ReadResult> items) {
            return ReadCommands.countValueBytes(items)
                    + items.stream()
                            .mapToLong(
                                    item -> Limits.computeItemBytes(item.key().getEncoded().length, 0))
                            .sum();
        }
    }
}
