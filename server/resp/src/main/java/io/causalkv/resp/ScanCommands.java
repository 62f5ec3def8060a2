package io.causalkv.resp;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The commands that read whole partitions. */
final class ScanCommands {
    private static final int ITEM_OVERHEAD_BYTES = 128;

    private ScanCommands() {}

    static void runExists(RespConnection connection, List<byte[]> arguments) {
        collectItems(
                connection,
                listPartitions(arguments),
                1,
                items -> connection.finishWith(writer -> writer.writeInteger(items.size())));
    }

    static void runType(RespConnection connection, List<byte[]> arguments) {
        collectItems(
                connection,
                listPartitions(arguments),
                1,
                items -> connection.finishWith(writer -> writer.writeStatus(
                        items.isEmpty()
                                ? "none"
                                : items.getFirst().key().getSortKey().length == 0 ? "string" : "hash")));
    }

    static void runHgetall(RespConnection connection, List<byte[]> arguments) {
        replyWithHash(connection, arguments, (writer, items) -> {
            writer.startMap(items.size());
            writeFields(writer, items, true);
        });
    }

    static void runHkeys(RespConnection connection, List<byte[]> arguments) {
        replyWithHash(connection, arguments, (writer, items) -> {
            writer.startArray(items.size());
            writeFields(writer, items, false);
        });
    }

    static void runHvals(RespConnection connection, List<byte[]> arguments) {
        replyWithHash(connection, arguments, ReadCommands::writeValues);
    }

    static void runHlen(RespConnection connection, List<byte[]> arguments) {
        replyWithHash(connection, arguments, (writer, items) -> writer.writeInteger(items.size()));
    }

    /** Returns the whole partition of each argument after the command's name. */
    static List<KeyRange> listPartitions(List<byte[]> arguments) {
        return ReadCommands.listStringKeys(arguments).stream()
                .map(key -> new KeyRange(key, null))
                .toList();
    }

    /** Reads the ranges in order, and passes up to {@code limitPerRange} items of each to {@code continuation}. */
    static void collectItems(
            RespConnection connection,
            List<KeyRange> ranges,
            int limitPerRange,
            Consumer<List<ReadResult>> continuation) {
        ranges.forEach(range -> connection.checkRight(range.start(), Right.READ));
        new Collector(connection, ranges.iterator(), limitPerRange, continuation).scanNextRange();
    }

    private static void replyWithHash(
            RespConnection connection, List<byte[]> arguments, BiConsumer<RespWriter, List<ReadResult>> replyWriter) {
        collectItems(
                connection,
                List.of(RedisKeys.toFieldRange(arguments.get(1))),
                Integer.MAX_VALUE,
                items -> connection.finishWith(writer -> replyWriter.accept(writer, items)));
    }

    static void writeFields(RespWriter writer, List<ReadResult> items, boolean withValues) {
        for (ReadResult item : items) {
            writer.writeBulk(item.key().getSortKey());
            if (withValues) {
                writer.writeBulk(item.value());
            }
        }
    }

    private static final class Collector {
        private final RespConnection connection;
        private final Iterator<KeyRange> ranges;
        private final int limitPerRange;
        private final Consumer<List<ReadResult>> continuation;
        private final List<ReadResult> items = new ArrayList<>();
        private long byteCount;

        Collector(
                RespConnection connection,
                Iterator<KeyRange> ranges,
                int limitPerRange,
                Consumer<List<ReadResult>> continuation) {
            this.connection = connection;
            this.ranges = ranges;
            this.limitPerRange = limitPerRange;
            this.continuation = continuation;
        }

        void scanNextRange() {
            if (ranges.hasNext()) {
                scanPage(ranges.next(), limitPerRange);
            } else {
                continuation.accept(items);
            }
        }

        private void scanPage(KeyRange range, int limit) {
            connection
                    .getEngine()
                    .scanRange(
                            connection.getSession(),
                            range,
                            Math.min(limit, Limits.MAX_SCAN_ITEMS),
                            connection.continueWith(page -> {
                                addItems(page.items());
                                if (page.remainingRange() == null
                                        || page.items().size() >= limit) {
                                    scanNextRange();
                                } else {
                                    scanPage(
                                            page.remainingRange(),
                                            limit - page.items().size());
                                }
                            }));
        }

        private void addItems(List<ReadResult> added) {
            long addedBytes = ReadCommands.countValueBytes(added)
                    + added.stream()
                            .mapToLong(item -> item.key().getEncoded().length + ITEM_OVERHEAD_BYTES)
                            .sum();
            byteCount += addedBytes;
            if (byteCount > ClientEngine.MAX_MULTI_GET_BYTES) {
                throw new InvalidInputException(
                        ErrorCode.FRAME_TOO_LARGE,
                        "the command reads more than %d bytes; use HSCAN".formatted(ClientEngine.MAX_MULTI_GET_BYTES));
            }
            connection.reserveMemory(addedBytes);
            items.addAll(added);
        }
    }
}
