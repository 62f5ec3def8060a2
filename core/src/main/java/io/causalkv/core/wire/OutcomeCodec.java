package io.causalkv.core.wire;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.TransactionOutcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The encoding of a {@link TransactionOutcome}, in replies, peer messages and receipts. */
public final class OutcomeCodec {
    private static final List<StepResult.Status> STATUSES = List.of(StepResult.Status.values());

    private OutcomeCodec() {}

    public static void writeOutcome(ByteBuf output, TransactionOutcome outcome) {
        writeBody(output.writeBoolean(outcome.isReplayed()), outcome);
    }

    public static TransactionOutcome readOutcome(ByteBuf input) {
        return readBody(input, input.readBoolean());
    }

    public static byte[] encodeReceipt(TransactionOutcome outcome) {
        ByteBuf output = Unpooled.buffer(64);
        writeBody(output.writeInt(RetainedReceipts.RECEIPT_MAGIC), outcome);
        Limits.checkValueSize(output.readableBytes());
        return ByteBufUtil.getBytes(output);
    }

    /** Returns the stored outcome, marked as replayed. */
    public static TransactionOutcome decodeReceipt(WriteItem receipt) {
        try {
            return Fields.decodeFully(Unpooled.wrappedBuffer(receipt.value()), input -> {
                if (input.readInt() != RetainedReceipts.RECEIPT_MAGIC) {
                    throw Fields.createMalformed("wrong magic number");
                }
                return readBody(input, true);
            });
        } catch (InvalidInputException e) {
            throw Fields.createMalformed("the receipt key " + receipt.key() + " holds a value that is not a receipt");
        }
    }

    private static void writeBody(ByteBuf output, TransactionOutcome outcome) {
        Fields.writeVarLong(output.writeBoolean(outcome.isApplied()), outcome.falseConditionIndex() + 1L);
        Fields.writeList(output, outcome.results(), OutcomeCodec::writeResult);
    }

    private static TransactionOutcome readBody(ByteBuf input, boolean isReplayed) {
        return new TransactionOutcome(
                input.readBoolean(),
                Fields.readVarInt(input) - 1,
                Fields.readList(input, OutcomeCodec::readResult),
                isReplayed);
    }

    private static void writeResult(ByteBuf output, StepResult result) {
        Fields.writeVarLong(output.writeByte(result.status().ordinal()), result.number());
        Version version = result.version();
        output.writeBoolean(version != null);
        if (version != null) {
            Fields.writeVersion(output, version);
        }
        output.writeBoolean(!result.items().isEmpty());
        if (!result.items().isEmpty()) {
            Fields.writeKey(output, result.items().get(0).key().withSortKey(new byte[0]));
            Fields.writeList(output, result.items(), (buffer, item) -> {
                Fields.writeBytes(buffer, item.key().getSortKey());
                WriteItemCodec.writeState(buffer, item);
            });
        }
    }

    private static StepResult readResult(ByteBuf input) {
        return new StepResult(
                Fields.readEnum(input, STATUSES),
                Fields.readVarLong(input),
                input.readBoolean() ? Fields.readVersion(input) : null,
                input.readBoolean() ? readItems(input, Fields.readKey(input)) : List.of());
    }

    private static List<WriteItem> readItems(ByteBuf input, Key partition) {
        return Fields.readList(
                input, buffer -> WriteItemCodec.readState(buffer, partition.withSortKey(Fields.readBytes(buffer))));
    }
}
