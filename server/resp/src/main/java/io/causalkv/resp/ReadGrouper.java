package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.server.security.Principal;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines the consecutive reads of one connection.
 *
 * <p>While this node answers within the call, they run one by one. Otherwise that would cost a round trip each, so they
 * become one multi-get. Merely overlapping them would be wrong: a later read could miss a write that an earlier result
 * depends on. A causally consistent snapshot is correct in every order.
 */
final class ReadGrouper {
    private static final int MAX_GROUP_KEYS = 512;
    private static final int TARGET_GROUP_BYTES = 1 << 20;

    private record Member(Call call, Command.Read read, int keyCount) {}

    private final Supplier<Principal> principalSupplier;
    private final CommandInput input;
    private boolean lastReadWaited;

    /** Adapts to the size of the values, which is unknown until they have been read. */
    private int groupKeyLimit = 32;

    /** The number of reads of a failed group that are still to run alone, so that each gets its own outcome. */
    private int ungroupedCount;

    ReadGrouper(Supplier<Principal> principalSupplier, CommandInput input) {
        this.principalSupplier = principalSupplier;
        this.input = input;
    }

    void recordRead(boolean waited) {
        lastReadWaited = waited;
    }

    /** Returns the read {@code first} with reads that it removes from the input, or null if it should run alone. */
    @Nullable
    Group collectGroup(Call first, ReplyQueue.Slot slot) {
        if (!lastReadWaited || ungroupedCount > 0) {
            ungroupedCount = Math.max(0, ungroupedCount - 1);
            return null;
        }
        var group = new Group(slot);
        if (input.peekCall() != null && group.tryAddCall(first)) {
            while (group.tryAddCall(input.peekCall())) {
                input.removeCall();
            }
        }
        return group.members.size() > 1 ? group : null;
    }

    /** Reads that share a multi-get and a slot. */
    final class Group {
        private final ReplyQueue.Slot slot;
        private final List<Member> members = new ArrayList<>();
        private final List<Key> keys = new ArrayList<>();
        private boolean split;

        private Group(ReplyQueue.Slot slot) {
            this.slot = slot;
        }

        int getCallCount() {
            return members.size();
        }

        List<Call> listCalls() {
            return members.stream().map(Member::call).toList();
        }

        void startRead(Execution execution) {
            execution.readKeys(keys, this::buildReplies);
        }

        /** If the multi-get has failed, returns the reads to the input and replies to none. */
        RespValue splitIfFailed(RespValue result) {
            if (!(result instanceof RespValue.ErrorReply)) {
                return result;
            }
            split = true;
            ungroupedCount = members.size();
            input.restoreCalls(listCalls());
            return new RespValue.Aggregate(RespValue.Kind.REPLIES, List.of());
        }

        /** Gives a refusal by the session to each of the reads, unless they have returned to the input. */
        RespValue repeatError(RespValue reply) {
            return reply instanceof RespValue.ErrorReply
                    ? new RespValue.Aggregate(
                            RespValue.Kind.REPLIES, Collections.nCopies(split ? 0 : members.size(), reply))
                    : reply;
        }

        private boolean tryAddCall(@Nullable Call call) {
            if (call == null
                    || !(call.command() instanceof Command.Read read)
                    || keys.size() + call.arguments().size() - 1 > groupKeyLimit) {
                return false;
            }
            try {
                List<Key> added = read.keyLister().apply(call.arguments());
                added.forEach(key -> principalSupplier.get().checkRight(key, Right.READ));
                slot.reserveMemory(members.isEmpty() ? 0 : CommandRunner.estimateMemory(call));
                keys.addAll(added);
                members.add(new Member(call, read, added.size()));
                return true;
            } catch (InvalidInputException e) {
                return false; // The command reports this in its own turn.
            }
        }

        private RespValue buildReplies(List<ReadResult> results) {
            long meanValueBytes = ReadCommands.countValueBytes(results) / results.size();
            groupKeyLimit = Math.clamp(
                    TARGET_GROUP_BYTES / (1 + meanValueBytes), 2, Math.min(2 * groupKeyLimit, MAX_GROUP_KEYS));
            var replies = new ArrayList<RespValue>(members.size());
            int startIndex = 0;
            for (Member member : members) {
                List<ReadResult> ownResults = results.subList(startIndex, startIndex + member.keyCount);
                replies.add(member.read.replyBuilder().apply(member.call.arguments(), ownResults));
                startIndex += member.keyCount;
            }
            return new RespValue.Aggregate(RespValue.Kind.REPLIES, replies);
        }
    }
}
