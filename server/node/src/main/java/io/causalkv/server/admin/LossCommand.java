package io.causalkv.server.admin;

import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.message.IntactRanges;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The node's side of {@link LostShards}: declares the loss of those of the named shards that are lost at this node, and
 * returns the {@link ShardCondition} of all its replicas. A declaration shows there once it is durable.
 */
public record LossCommand(ProtocolNode protocol, Executor blockingExecutor) implements AdminCommand {
    public static final String NAME = "declare-loss";
    /** The command whose result is {@link #encodeExtents}. */
    public static final String EXTENTS_NAME = "loss-extents";
    /** The command whose result is {@link #encodeIntactRanges}. */
    public static final String INTACT_RANGES_NAME = "intact-ranges";

    /** The payload. See {@link ProtocolNode#declareLoss} for {@code accepted}. */
    record Declaration(boolean accepted, List<Integer> shardIds) {
        byte[] toBytes() {
            ByteBuf output = Unpooled.buffer().writeBoolean(accepted);
            Fields.writeList(output, shardIds, ByteBuf::writeInt);
            return ByteBufUtil.getBytes(output);
        }

        static Declaration fromBytes(byte[] payload) {
            return Fields.decodeFully(
                    Unpooled.wrappedBuffer(payload),
                    input -> new Declaration(input.readBoolean(), Fields.readList(input, ByteBuf::readInt)));
        }
    }

    /** Returns the {@link LossExtent} of each of the node's replicas. */
    public byte[] encodeExtents() {
        ByteBuf output = Unpooled.buffer();
        Fields.writeList(output, protocol.getInspector().listLossExtents(), LossExtent::writeExtent);
        return ByteBufUtil.getBytes(output);
    }

    /** Returns the {@link IntactRanges} of the node's replicas that have any. */
    public byte[] encodeIntactRanges() {
        ByteBuf output = Unpooled.buffer();
        Fields.writeList(output, protocol.getPurgeHolds().listIntactRanges(), IntactRanges::writeRanges);
        return ByteBufUtil.getBytes(output);
    }

    @Override
    public CompletableFuture<byte[]> execute(byte[] payload) {
        Declaration declaration = Declaration.fromBytes(payload);
        List<ShardCondition> conditions = protocol.listShardConditions();
        for (ShardCondition condition : conditions) {
            if (condition.lost() && declaration.shardIds().contains(condition.shardId())) {
                protocol.declareLoss(condition.shardId(), declaration.accepted());
            }
        }
        return CompletableFuture.supplyAsync(() -> Json.encode(conditions), blockingExecutor);
    }
}
