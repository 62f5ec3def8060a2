package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.server.security.Right;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HSCAN command. */
final class HashScan {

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
        ScanOptions options = ScanOptions.parseOptions(arguments.subList(3, arguments.size()), true);
        long cursor = ScanCursors.parseCursor(arguments.get(2));
        execution.checkRight(RedisKeys.toStringKey(arguments.get(1)), Right.READ);
        if (allFields == null) {
            execution.finishWith(ScanCursors.createReply(ScanCursors.NONE, List.of()));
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
        RespValue reply = ScanCursors.createReply(
                nextCursor, (options.withValues() ? HashView.HGETALL : HashView.HKEYS).listElements(matches));
        execution.reserveMemory(reply.getByteCount());
        execution.finishWith(reply);
    }
}
