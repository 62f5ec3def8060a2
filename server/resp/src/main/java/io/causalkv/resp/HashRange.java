package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@code HRANGE key min max [REV] [LIMIT count]} command. The bounds have the syntax of {@code ZRANGEBYLEX}. */
final class HashRange {
    private static final int DEFAULT_LIMIT = 1000;

    private final Execution execution;
    private final FieldScanner scanner;
    private final int limit;
    private final List<ReadResult> fields = new ArrayList<>();

    private HashRange(Execution execution, int limit) {
        this.execution = execution;
        scanner = new FieldScanner(execution);
        this.limit = limit;
    }

    static void runHrange(Execution execution, List<byte[]> arguments) {
        boolean isDescending = false;
        long limit = DEFAULT_LIMIT;
        for (Iterator<byte[]> options = arguments.listIterator(4); options.hasNext(); ) {
            String name = Arguments.toName(options.next());
            if (name.equals("REV")) {
                isDescending = true;
            } else if (name.equals("LIMIT") && options.hasNext()) {
                limit = Arguments.parseInteger(options.next());
            } else {
                throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
            }
        }
        if (limit < 1 || limit > Limits.MAX_SCAN_ITEMS) {
            throw Fields.createMalformed("LIMIT " + limit + " is outside [1, " + Limits.MAX_SCAN_ITEMS + "]");
        }
        Key stringKey = RedisKeys.toStringKey(arguments.get(1));
        execution.checkRight(stringKey, Right.READ);
        Key start = parseBound(stringKey, arguments.get(2), '(');
        Key end = parseBound(stringKey, arguments.get(3), '[');
        var range = new HashRange(execution, (int) limit);
        if (start == null || (end != null && start.compareTo(end) >= 0)) {
            range.sendReply();
        } else {
            range.readFields(new KeyRange(start, end, isDescending));
        }
    }

    /** Returns the lowest field at or above a bound, or null if there is none. {@code excludingPrefix} excludes the bound's own field. */
    private static @Nullable Key parseBound(Key stringKey, byte[] bound, char excludingPrefix) {
        if (bound.length == 1 && (bound[0] == '-' || bound[0] == '+')) {
            return bound[0] == '-' ? stringKey.findSuccessor() : null;
        }
        if (bound.length == 0 || (bound[0] != '[' && bound[0] != '(')) {
            throw Fields.createMalformed("min or max not valid string range item");
        }
        Key field = stringKey.withSortKey(Arrays.copyOfRange(bound, 1, bound.length));
        return bound[0] == excludingPrefix || bound.length == 1 ? field.findSuccessor() : field;
    }

    private void readFields(KeyRange range) {
        scanner.scanPage(range, limit - fields.size(), page -> {
            execution.reserveMemory(ReadResult.countBytes(page.items()));
            fields.addAll(page.items());
            KeyRange remainingRange = page.remainingRange();
            if (remainingRange == null || fields.size() == limit) {
                sendReply();
            } else {
                execution.submitStep(() -> readFields(remainingRange));
            }
        });
    }

    private void sendReply() {
        execution.finishWith(RespValue.ofArray(HashView.HGETALL.listElements(fields)));
    }
}
