package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.createMalformed;
import static io.causalkv.core.wire.Fields.readBytes;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.writeBytes;
import static io.causalkv.core.wire.Fields.writeList;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The encoding of a {@link Transaction}: its partition, conditions, steps and optional receipt. A condition or step is a
 * type byte, a sort key and its other fields. An instance decodes one transaction.
 */
public final class TransactionCodec {
    private static final int ABSENT = 1;
    private static final int PRESENT = 2;
    private static final int VALUE_EQUALS = 3;
    private static final int VERSION_EQUALS = 4;
    private static final int PARTITION_EXPIRY_COMPARES = 5;
    private static final int PARTITION_UNCHANGED = 6;
    private static final int NOT_WRITTEN_AFTER = 7;
    private static final int TIME_BEFORE = 8;

    /** Conditions and another step follow this type byte. */
    private static final int TRY = 0;

    private static final int READ = 1;
    private static final int PUT = 2;
    private static final int DELETE = 3;
    private static final int ADD = 4;
    private static final int SET_EXPIRY = 5;
    private static final int READ_PARTITION = 6;
    private static final int DELETE_PARTITION = 7;
    private static final int DIGEST_PARTITION = 8;
    private static final int EXPIRE_PARTITION = 9;
    private static final int DESCRIBE_PARTITION = 10;
    private static final int ADD_DECIMAL = 11;
    private static final int REMOVE_EXPIRY_IF_EMPTY = 12;
    private static final int BEGIN_SWEEP = 13;

    private static final List<Condition.Relation> RELATIONS = List.of(Condition.Relation.values());

    private final Key partition;
    private int elementCount;

    private TransactionCodec(Key partition) {
        this.partition = partition;
    }

    public static void writeTransaction(ByteBuf output, Transaction transaction) {
        Fields.writeKey(output, transaction.getKey().withSortKey(new byte[0]));
        writeList(output, transaction.conditions(), TransactionCodec::writeCondition);
        writeList(output, transaction.steps(), TransactionCodec::writeStep);
        Receipt receipt = transaction.receipt();
        output.writeBoolean(receipt != null);
        if (receipt != null) {
            writeBytes(output, receipt.key().getSortKey());
            writeExpiration(output, receipt.expiration());
        }
    }

    public static Transaction readTransaction(ByteBuf input) {
        Key partition = Fields.readKey(input);
        var codec = new TransactionCodec(partition);
        return new Transaction(
                readList(input, codec::readCondition),
                readList(input, codec::readStep),
                input.readBoolean()
                        ? new Receipt(partition.withSortKey(readBytes(input)), readExpiration(input))
                        : null);
    }

    private static void writeCondition(ByteBuf output, Condition condition) {
        Key key = condition.key();
        if (condition instanceof Condition.ValueEquals expected) {
            writeBytes(writeHeader(output, VALUE_EQUALS, key), expected.value());
        } else if (condition instanceof Condition.VersionEquals expected) {
            Fields.writeVersion(writeHeader(output, VERSION_EQUALS, key), expected.version());
        } else if (condition instanceof Condition.PartitionExpiryCompares expected) {
            writeHeader(output, PARTITION_EXPIRY_COMPARES, key)
                    .writeByte(expected.relation().ordinal());
            writeExpiration(output, expected.bound());
        } else if (condition instanceof Condition.PartitionUnchanged expected) {
            writeHeader(output, PARTITION_UNCHANGED, key).writeLong(expected.digest());
        } else if (condition instanceof Condition.TimeBefore bound) {
            writeHeader(output, TIME_BEFORE, key).writeLong(bound.micros());
        } else if (condition instanceof Condition.NotWrittenAfter bound) {
            writeHeader(output, NOT_WRITTEN_AFTER, key)
                    .writeLong(bound.timestamp())
                    .writeLong(bound.revision());
        } else {
            writeHeader(output, condition instanceof Condition.Absent ? ABSENT : PRESENT, key);
        }
    }

    private Condition readCondition(ByteBuf input) {
        int type = input.readUnsignedByte();
        Key key = readElementKey(input);
        return switch (type) {
            case ABSENT -> new Condition.Absent(key);
            case PRESENT -> new Condition.Present(key);
            case VALUE_EQUALS -> new Condition.ValueEquals(key, readBytes(input));
            case VERSION_EQUALS -> new Condition.VersionEquals(key, Fields.readVersion(input));
            case PARTITION_EXPIRY_COMPARES ->
                new Condition.PartitionExpiryCompares(key, Fields.readEnum(input, RELATIONS), readExpiration(input));
            case PARTITION_UNCHANGED -> new Condition.PartitionUnchanged(key, input.readLong());
            case NOT_WRITTEN_AFTER -> new Condition.NotWrittenAfter(key, input.readLong(), input.readLong());
            case TIME_BEFORE -> new Condition.TimeBefore(key, input.readLong());
            default -> throw createMalformed("unknown condition type " + type);
        };
    }

    private static void writeStep(ByteBuf output, Step step) {
        Key key = step.key();
        if (step instanceof Step.Try attempt) {
            writeList(output.writeByte(TRY), attempt.conditions(), TransactionCodec::writeCondition);
            writeStep(output, attempt.step());
        } else if (step instanceof Step.Read read) {
            writeHeader(output, READ, key).writeBoolean(read.includesValue());
        } else if (step instanceof Step.Put put) {
            writeBytes(writeHeader(output, PUT, key), put.value());
            Expiration expiration = put.expiration();
            output.writeBoolean(expiration != null);
            if (expiration != null) {
                writeExpiration(output, expiration);
            }
        } else if (step instanceof Step.Add add) {
            writeHeader(output, ADD, key).writeLong(add.delta()).writeLong(add.minimum());
        } else if (step instanceof Step.SetExpiry change) {
            writeExpiration(writeHeader(output, SET_EXPIRY, key), change.expiration());
        } else if (step instanceof Step.ReadPartition read) {
            writeHeader(output, READ_PARTITION, key).writeBoolean(read.includesValues());
        } else if (step instanceof Step.ExpirePartition change) {
            writeExpiration(writeHeader(output, EXPIRE_PARTITION, key), change.expiration());
            output.writeBoolean(change.readsWholePartition());
        } else if (step instanceof Step.AddDecimal add) {
            writeBytes(writeHeader(output, ADD_DECIMAL, key), add.delta());
        } else if (step instanceof Step.DescribePartition) {
            writeHeader(output, DESCRIBE_PARTITION, key);
        } else if (step instanceof Step.RemoveExpiryIfEmpty) {
            writeHeader(output, REMOVE_EXPIRY_IF_EMPTY, key);
        } else if (step instanceof Step.BeginSweep) {
            writeHeader(output, BEGIN_SWEEP, key);
        } else if (step instanceof Step.Delete) {
            writeHeader(output, DELETE, key);
        } else {
            writeHeader(output, step instanceof Step.DeletePartition ? DELETE_PARTITION : DIGEST_PARTITION, key);
        }
    }

    private Step readStep(ByteBuf input) {
        int type = input.readUnsignedByte();
        return type == TRY
                ? new Step.Try(readList(input, this::readCondition), readPlainStep(input, input.readUnsignedByte()))
                : readPlainStep(input, type);
    }

    private Step readPlainStep(ByteBuf input, int type) {
        Key key = readElementKey(input);
        return switch (type) {
            case READ -> new Step.Read(key, input.readBoolean());
            case PUT -> new Step.Put(key, readBytes(input), input.readBoolean() ? readExpiration(input) : null);
            case DELETE -> new Step.Delete(key);
            case ADD -> new Step.Add(key, input.readLong(), input.readLong());
            case SET_EXPIRY -> new Step.SetExpiry(key, readExpiration(input));
            case READ_PARTITION -> new Step.ReadPartition(key, input.readBoolean());
            case DELETE_PARTITION -> new Step.DeletePartition(key);
            case DIGEST_PARTITION -> new Step.DigestPartition(key);
            case EXPIRE_PARTITION -> new Step.ExpirePartition(key, readExpiration(input), input.readBoolean());
            case DESCRIBE_PARTITION -> new Step.DescribePartition(key);
            case ADD_DECIMAL -> new Step.AddDecimal(key, readBytes(input));
            case REMOVE_EXPIRY_IF_EMPTY -> new Step.RemoveExpiryIfEmpty(key);
            case BEGIN_SWEEP -> new Step.BeginSweep(key);
            default -> throw createMalformed("unknown step type " + type);
        };
    }

    /** Each key copies the partition key, so the count is checked before the rest of the input is decoded. */
    private Key readElementKey(ByteBuf input) {
        Limits.checkTransactionSize(++elementCount, 0);
        return partition.withSortKey(readBytes(input));
    }

    private static ByteBuf writeHeader(ByteBuf output, int type, Key key) {
        writeBytes(output.writeByte(type), key.getSortKey());
        return output;
    }

    private static void writeExpiration(ByteBuf output, Expiration expiration) {
        output.writeLong(expiration.micros()).writeBoolean(expiration.isRelative());
    }

    private static Expiration readExpiration(ByteBuf input) {
        return new Expiration(input.readLong(), input.readBoolean());
    }
}
