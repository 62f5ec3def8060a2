package io.causalkv.server.admin;

import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.message.MergeCodec;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The node's side of {@link LostShards}. The command {@link #NAME} returns the {@link ShardCondition} of all its replicas. */
public record LossCommand(ProtocolNode protocol, Executor blockingExecutor) implements AdminCommand {
    public static final String NAME = "declare-loss";
    /** The command whose result is {@link #encodeExtents}. */
    public static final String EXTENTS_NAME = "loss-extents";
    /** Commit 448517e1 reads this as the declaration of no loss. With any other payload it accepts one without a merge. */
    static byte[] createPayload() {
        return new byte[2];
    }

    /** Returns the {@link LossExtent} of each of the node's replicas. */
    public byte[] encodeExtents() {
        ByteBuf output = Unpooled.buffer();
        Fields.writeList(output, protocol.getInspector().listLossExtents(), LossExtent::writeExtent);
        return ByteBufUtil.getBytes(output);
    }

    /** Executes {@link MergeCodec#COMMAND}. */
    public CompletableFuture<byte[]> executeMergeRequest(Principal principal, byte[] payload) {
        MergeRequest request = MergeCodec.decodeRequest(payload);
        if (request.operation() instanceof MergeRequest.Open) {
            AuditLog.logAction(principal, "merge_shards shards=\"" + request.shardIds() + "\"");
        } else if (request.operation() instanceof MergeRequest.Commit) {
            AuditLog.logAction(principal, "accept_loss shards=\"" + request.shardIds() + "\"");
        }
        var reply = new CompletableFuture<MergeReply>();
        protocol.getMergeService().handleRequest(request, reply::complete);
        // A cursor that is closed during a read may never call back, and the node limits its unfinished commands.
        return reply.orTimeout(10, TimeUnit.MINUTES).thenApplyAsync(MergeCodec::encodeReply, blockingExecutor);
    }

    @Override
    public CompletableFuture<byte[]> execute(byte[] payload) {
        if (!Arrays.equals(payload, createPayload())) {
            throw Fields.createMalformed(
                    "this node accepts a loss only after a merge; use the command line of its release");
        }
        List<ShardCondition> conditions = protocol.getInspector().listShardConditions();
        return CompletableFuture.supplyAsync(() -> Json.encode(conditions), blockingExecutor);
    }
}
