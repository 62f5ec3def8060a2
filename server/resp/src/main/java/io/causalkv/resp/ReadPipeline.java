package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.server.security.Right;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the reads of one connection in session order.
 *
 * <p>While this node answers within the call, they run one by one. Otherwise that would cost a round trip each, so
 * consecutive reads become one multi-get. Merely overlapping them would be wrong: a later read could miss a write that
 * an earlier result depends on. A causally consistent snapshot is correct in every order.
 */
final class ReadPipeline {
    private static final int MAX_GROUP_KEYS = 512;
    private static final int TARGET_GROUP_BYTES = 1 << 20;

    private final RespConnection connection;
    private final ArrayDeque<Call> queue;
    private boolean lastReadWaited;

    /** Adapts to the size of the values, which is unknown until they have been read. */
    private int groupKeyLimit = 32;

    /** The number of reads of a failed group that are still to run alone, so that each gets its own outcome. */
    private int ungroupedCount;

    private record Member(Call call, Command.Read read, int keyCount) {}

    ReadPipeline(RespConnection connection, ArrayDeque<Call> queue) {
        this.connection = connection;
        this.queue = queue;
    }

    /** Starts {@code first}, possibly with reads from the head of the queue. */
    void startRead(Call first, Command.Read read) {
        boolean grouping = lastReadWaited && ungroupedCount == 0;
        ungroupedCount = Math.max(0, ungroupedCount - 1);
        List<Key> keys = listKeys(first, read);
        if (grouping && !queue.isEmpty() && queue.element().command() instanceof Command.Read) {
            readGroup(new Member(first, read, keys.size()), new ArrayList<>(keys));
        } else if (keys.size() == 1) {
            connection
                    .getEngine()
                    .getValue(
                            connection.getSession(),
                            keys.getFirst(),
                            connection.replyWith((writer, result) -> writeReply(writer, read, List.of(result))));
        } else {
            connection
                    .getEngine()
                    .getValues(
                            connection.getSession(),
                            keys,
                            connection.replyWith((writer, results) -> writeReply(writer, read, results)));
        }
        lastReadWaited = connection.isBusy();
    }

    private List<Key> listKeys(Call call, Command.Read read) {
        List<Key> keys = read.keyLister().apply(call.arguments());
        for (Key key : keys) {
            connection.checkRight(key, Right.READ);
        }
        return keys;
    }

    private void writeReply(RespWriter writer, Command.Read read, List<ReadResult> results) {
        connection.checkReplyMemory(ReadCommands.countValueBytes(results));
        read.replyWriter().accept(writer, results);
    }

    private void readGroup(Member first, List<Key> keys) {
        var members = new ArrayList<>(List.of(first));
        for (Call call : queue) {
            if (!(call.command() instanceof Command.Read read)
                    || keys.size() + call.arguments().size() - 1 > groupKeyLimit) {
                break;
            }
            try {
                List<Key> added = listKeys(call, read);
                keys.addAll(added);
                members.add(new Member(call, read, added.size()));
            } catch (InvalidInputException e) {
                break; // The command reports this in its own turn.
            }
        }
        connection
                .getEngine()
                .getValues(
                        connection.getSession(),
                        keys,
                        Callback.of(results -> finishGroup(members, results), _ -> splitGroup(members)));
    }

    private void finishGroup(List<Member> members, List<ReadResult> results) {
        long byteCount = ReadCommands.countValueBytes(results);
        groupKeyLimit = Math.clamp(
                TARGET_GROUP_BYTES / (1 + byteCount / results.size()), 2, Math.min(2 * groupKeyLimit, MAX_GROUP_KEYS));
        if (!connection.getServer().hasMemoryFor(byteCount)) {
            splitGroup(members);
            return;
        }
        for (int index = 1; index < members.size(); index++) {
            connection.releaseCall(queue.remove());
        }
        connection.finishWith(writer -> {
            int startIndex = 0;
            for (Member member : members) {
                member.read.replyWriter().accept(writer, results.subList(startIndex, startIndex + member.keyCount));
                startIndex += member.keyCount;
            }
        });
    }

    private void splitGroup(List<Member> members) {
        ungroupedCount = members.size();
        connection.repeatCall(members.getFirst().call);
    }
}
