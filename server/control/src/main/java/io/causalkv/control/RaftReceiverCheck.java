package io.causalkv.control;

import java.util.function.IntPredicate;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses Raft requests that name another member than {@code selfId}. Ratis checks only the group, which contains the
 * cluster id. A voter that receives the requests for a dead voter's address would otherwise acknowledge for both.
 *
 * @param isPartitioned selects the ids of the nodes behind an emulated partition, whose requests are refused too
 */
record RaftReceiverCheck(RaftPeerId selfId, IntPredicate isPartitioned) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q request) {
                if (refused) {
                    return;
                }
                if (isAccepted((Message) request)) {
                    super.onMessage(request);
                } else {
                    refused = true;
                    call.close(
                            Status.UNAVAILABLE.withDescription(
                                    "the request is not for node " + selfId + ", or crosses an emulated partition"),
                            new Metadata());
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    private boolean isAccepted(Message request) {
        return request.getAllFields().values().stream()
                .noneMatch(field -> field instanceof RaftRpcRequestProto header
                        && (!header.getReplyId().equals(selfId.toByteString()) || isFromPartitionedNode(header)));
    }

    private boolean isFromPartitionedNode(RaftRpcRequestProto header) {
        String requestorId = header.getRequestorId().toStringUtf8();
        return requestorId.matches("[0-9]{1,9}") && isPartitioned.test(Integer.parseInt(requestorId));
    }
}
