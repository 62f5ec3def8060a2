package io.causalkv.resp;

import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The options of SCAN and HSCAN.
 *
 * @param type in upper case, or null for any
 */
@SuppressWarnings("ArrayRecordComponent")
record ScanOptions(
        byte[] pattern,
        int count,
        boolean withValues,
        @Nullable String type) {
    private static final int DEFAULT_COUNT = 100;

    /** Bounds the time of a match, which compares the rest of the pattern with each suffix of a text. */
    private static final int MAX_PATTERN_BYTES = 64;

    ScanOptions {
        int byteCount = pattern.length - Glob.findLiteralPrefix(pattern).length;
        if (byteCount > MAX_PATTERN_BYTES) {
            throw Fields.createMalformed(String.format(
                    Locale.ROOT,
                    "MATCH pattern has %d bytes from its first special character; the limit is %d",
                    byteCount,
                    MAX_PATTERN_BYTES));
        }
    }

    /** Parses the arguments that follow the cursor. */
    static ScanOptions parseOptions(List<byte[]> arguments, boolean isHashScan) {
        byte[] pattern = {'*'};
        int count = DEFAULT_COUNT;
        boolean withValues = true;
        String type = null;
        Iterator<byte[]> options = arguments.iterator();
        while (options.hasNext()) {
            String name = Arguments.toName(options.next());
            if (name.equals("NOVALUES") && isHashScan) {
                withValues = false;
            } else if (name.equals("TYPE") && !isHashScan && options.hasNext()) {
                type = Arguments.toName(options.next());
            } else if (name.equals("MATCH") && options.hasNext()) {
                pattern = options.next();
            } else if (name.equals("COUNT") && options.hasNext()) {
                count = parseCount(options.next());
            } else {
                throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
            }
        }
        return new ScanOptions(pattern, count, withValues, type);
    }

    static int parseCount(byte[] argument) {
        long count = Arguments.parseInteger(argument);
        if (count < 1) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
        return Math.clamp(count, 1, Limits.MAX_SCAN_ITEMS);
    }

    boolean matchesType(String name) {
        return type == null || type.equals(name);
    }
}
