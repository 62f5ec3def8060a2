package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HSCAN command. */
final class HashScan {
    private static final int DEFAULT_SCAN_COUNT = 100;

    private final Execution execution;
    private final ScanCursors cursors;
    private final FieldScanner scanner;
    private final KeyRange allFields;
    private final ScanOptions options;

    private HashScan(Execution execution, KeyRange allFields, ScanOptions options) {
        this.execution = execution;
        cursors = execution.getServer().getScanCursors();
        scanner = new FieldScanner(execution);
        this.allFields = allFields;
        this.options = options;
    }

    static void runHscan(Execution execution, List<byte[]> arguments) {
        KeyRange allFields = RedisKeys.findFieldRange(arguments.get(1));
        ScanOptions options = ScanOptions.parseOptions(arguments);
        long cursor = ScanCursors.parseCursor(arguments.get(2));
        execution.checkRight(RedisKeys.toStringKey(arguments.get(1)), Right.READ);
        if (allFields == null) {
            execution.finishWith(createReply(ScanCursors.NONE, List.of()));
        } else {
            new HashScan(execution, allFields, options).startScan(cursor);
        }
    }

    private void startScan(long cursor) {
        Key lastField = cursors.findField(allFields.start(), cursor);
        if (lastField != null || cursor == ScanCursors.NONE) {
            readFieldsAfter(lastField);
        } else {
            searchCursor(allFields, cursor);
        }
    }

    /**
     * Finds the field of a cursor that is not cached. If it has been deleted, the scan starts again, since HSCAN may
     * repeat fields but must not skip any.
     */
    private void searchCursor(KeyRange range, long cursor) {
        scanPage(range, Limits.MAX_SCAN_ITEMS, page -> {
            Key lastField = page.items().stream()
                    .map(ReadResult::key)
                    .filter(field -> cursors.computeCursor(field) == cursor)
                    .findFirst()
                    .orElse(null);
            if (lastField != null || page.remainingRange() == null) {
                readFieldsAfter(lastField);
            } else {
                searchCursor(page.remainingRange(), cursor);
            }
        });
    }

    /** The range includes {@code lastField}, because a key of the maximum length has no successor to start at. */
    private void readFieldsAfter(@Nullable Key lastField) {
        readFields(lastField == null ? allFields : new KeyRange(lastField, null), lastField);
    }

    private void readFields(KeyRange range, @Nullable Key lastField) {
        int limit = Math.min(options.count() + (lastField == null ? 0 : 1), Limits.MAX_SCAN_ITEMS);
        scanPage(range, limit, page -> {
            List<ReadResult> items = page.items().stream()
                    .filter(item -> !item.key().equals(lastField))
                    .toList();
            if (page.remainingRange() == null) {
                writeReply(ScanCursors.NONE, items);
            } else if (items.isEmpty()) {
                readFields(page.remainingRange(), null);
            } else {
                writeReply(cursors.issueCursor(items.getLast().key()), items);
            }
        });
    }

    private void scanPage(KeyRange range, int limit, Consumer<ScanPage> step) {
        execution.submitStep(() -> scanner.scanPage(range, limit, step));
    }

    private void writeReply(long nextCursor, List<ReadResult> items) {
        List<ReadResult> matches = items.stream()
                .filter(item ->
                        Glob.matchesPattern(options.pattern(), item.key().getSortKey()))
                .toList();
        RespValue reply = createReply(
                nextCursor, (options.withValues() ? HashView.HGETALL : HashView.HKEYS).listElements(matches));
        execution.reserveMemory(reply.getByteCount());
        execution.finishWith(reply);
    }

    private static RespValue createReply(long nextCursor, List<RespValue> elements) {
        return RespValue.ofArray(List.of(RespValue.ofText(Long.toString(nextCursor)), RespValue.ofArray(elements)));
    }

    private record ScanOptions(byte[] pattern, int count, boolean withValues) {
        private static final int MAX_PATTERN_BYTES = 64;

        static ScanOptions parseOptions(List<byte[]> arguments) {
            byte[] pattern = {'*'};
            int count = DEFAULT_SCAN_COUNT;
            boolean withValues = true;
            Iterator<byte[]> options = arguments.listIterator(3);
            while (options.hasNext()) {
                String name = Arguments.toName(options.next());
                if (name.equals("NOVALUES")) {
                    withValues = false;
                } else if (name.equals("MATCH") && options.hasNext()) {
                    pattern = options.next();
                } else if (name.equals("COUNT") && options.hasNext()) {
                    count = parseCount(options.next());
                } else {
                    throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
                }
            }
            if (pattern.length > MAX_PATTERN_BYTES) {
                throw Fields.createMalformed(String.format(
                        Locale.ROOT, "MATCH pattern has %d bytes; the limit is %d", pattern.length, MAX_PATTERN_BYTES));
            }
            return new ScanOptions(pattern, count, withValues);
        }

        private static int parseCount(byte[] argument) {
            long count = Arguments.parseInteger(argument);
            if (count < 1) {
                throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
            }
            return Math.clamp(count, 1, Limits.MAX_SCAN_ITEMS);
        }
    }
}
