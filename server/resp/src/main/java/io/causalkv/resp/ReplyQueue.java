package io.causalkv.resp;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.server.admission.MemoryAccount;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Sends the replies of a connection in the order of its commands, and accounts for the memory of unanswered ones. */
final class ReplyQueue {
    private final RespOutput output;
    private final MemoryAccount memory;
    private final MemoryAccount.Charge charge;
    private final Runnable progressListener;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>(1);
    private long memoryBytes;

    /** {@code progressListener} runs after each completion of a slot. */
    ReplyQueue(RespOutput output, MemoryAccount memory, MemoryAccount.Charge charge, Runnable progressListener) {
        this.output = output;
        this.memory = memory;
        this.charge = charge;
        this.progressListener = progressListener;
    }

    Slot addSlot(int protocolVersion) {
        var slot = new Slot(protocolVersion);
        slots.add(slot);
        return slot;
    }

    int getSlotCount() {
        return slots.size();
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** The position of one reply, and the memory that is held until it is sent. */
    final class Slot {
        private int protocolVersion;
        private @Nullable RespValue reply;
        private long byteCount;

        private Slot(int protocolVersion) {
            this.protocolVersion = protocolVersion;
        }

        void setProtocolVersion(int protocolVersion) {
            this.protocolVersion = protocolVersion;
        }

        /**
         * Charges memory that the command can do without. A small command at the head of the queue always gets it, since
         * the connection's own backlog may have used up its guaranteed share.
         */
        void reserveMemory(long addedBytes) {
            if (addedBytes > 0
                    && !charge.canAdd(addedBytes)
                    && !(slots.peek() == this && byteCount + addedBytes <= memory.getGuaranteedBytes())) {
                throw new InvalidInputException(ErrorCode.OVERLOADED, "the node has no memory for the command");
            }
            chargeMemory(addedBytes);
        }

        /** Charges memory that is already in use. */
        void chargeMemory(long addedBytes) {
            byteCount += addedBytes;
            memoryBytes += addedBytes;
            charge.addBytes(addedBytes);
        }

        void completeSlot(RespValue value) {
            checkInvariant(reply == null, "a Redis command has two replies");
            reply = value;
            for (Slot head = slots.peek(); head != null && head.reply != null; head = slots.peek()) {
                slots.remove();
                memoryBytes -= head.byteCount;
                output.writeValue(head.reply, head.protocolVersion);
            }
            progressListener.run();
        }
    }
}
