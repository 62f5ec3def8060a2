package io.causalkv.resp;

import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Utf8;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.List;
import java.util.function.Consumer;

/** The subcommands of FEED. */
final class FeedCommands {
    private static final int DEFAULT_COUNT = 1000;

    private FeedCommands() {}

    /** {@code FEED CURSORS keyspace NOW|COPY [consumer-count]} */
    static void runCursors(Execution execution, List<byte[]> arguments) {
        Key key = Key.of(Utf8.decodeText("keyspace", arguments.get(2)), "");
        FeedStart start = switch (Arguments.toName(arguments.get(3))) {
            case "NOW" -> FeedStart.NOW;
            case "COPY" -> FeedStart.FULL_COPY;
            default -> throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        };
        if (arguments.size() > 5) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
        int consumerCount = arguments.size() == 5 ? parseConsumerCount(arguments.get(4)) : 1;
        execution.checkRight(key, Right.READ);
        execution.getEngine().openFeed(execution.getSession(), key.getKeyspace(), start, execution.replyWith(cursor -> {
            RespValue reply = createCursorsReply(cursor, consumerCount);
            execution.reserveMemory(reply.getByteCount());
            return reply;
        }));
    }

    /** {@code FEED DIVIDE consumer-count cursor...} */
    static RespValue runDivide(List<byte[]> arguments) {
        List<FeedCursor> cursors =
                arguments.stream().skip(3).map(FeedCommands::parseCursor).toList();
        return createCursorsReply(FeedCursor.mergeCursors(cursors), parseConsumerCount(arguments.get(2)));
    }

    /** {@code FEED READ cursor [COUNT count]} */
    static void runRead(Execution execution, List<byte[]> arguments) {
        FeedCursor cursor = parseCursor(arguments.get(2));
        if (arguments.size() != 3
                && (arguments.size() != 5 || !Arguments.toName(arguments.get(3)).equals("COUNT"))) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
        int limit = arguments.size() == 5 ? ScanOptions.parseCount(arguments.get(4)) : DEFAULT_COUNT;
        execution.checkRight(Key.of(cursor.keyspace(), ""), Right.READ);
        Consumer<FeedPage> onPage = page -> {
            boolean hasExpiry = page.changes().stream().anyMatch(change -> change.expiry() != Versioned.NO_EXPIRY);
            execution.queryTime(hasExpiry, time -> execution.finishWith(createPageReply(page, time)));
        };
        execution
                .getEngine()
                .readChanges(
                        execution.getSession(), cursor, limit, execution::reserveMemory, execution.handleWith(onPage));
    }

    private static FeedCursor parseCursor(byte[] argument) {
        return FeedCursor.parseCursor(Arguments.toText(argument));
    }

    private static int parseConsumerCount(byte[] argument) {
        return Math.clamp(Arguments.parseInteger(argument), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    private static RespValue createCursorsReply(FeedCursor cursor, int consumerCount) {
        return RespValue.ofArray(cursor.divideCursor(consumerCount).stream()
                .map(part -> RespValue.ofText(part.toString()))
                .toList());
    }

    /** Omits the changes of partitions that no Redis key names, as {@code SCAN} does. */
    static RespValue createPageReply(FeedPage page, ClusterTime time) {
        return RespValue.ofArray(List.of(
                RespValue.ofText(page.cursor().toString()),
                RespValue.ofArray(page.changes().stream()
                        .filter(change -> RedisKeys.hasRedisKey(change.key()))
                        .map(change -> createChangeReply(change, time))
                        .toList()),
                new RespValue.Numeric(page.isCaughtUp() ? 1 : 0),
                RespValue.ofArray(page.failures().stream()
                        .map(failure ->
                                RespValue.ofText(RespErrors.createError(failure).text()))
                        .toList())));
    }

    private static RespValue createChangeReply(ReadResult change, ClusterTime time) {
        byte[] field = change.key().getSortKey();
        boolean expires = change.isFound() && change.expiry() != Versioned.NO_EXPIRY;
        return RespValue.ofArray(List.of(
                new RespValue.Bulk(RedisKeys.toRedisKey(change.key())),
                new RespValue.Bulk(field.length == 0 ? null : field),
                new RespValue.Bulk(change.value()),
                new RespValue.Numeric(expires ? (change.expiry() - time.wallOffsetMicros()) / 1000 : -1)));
    }
}
