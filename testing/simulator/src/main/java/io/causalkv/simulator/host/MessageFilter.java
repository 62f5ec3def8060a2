package io.causalkv.simulator.host;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import org.jspecify.annotations.Nullable;

/** Lets a test alter or drop messages. A method returns the message to deliver, or null to drop it. */
public interface MessageFilter {
    MessageFilter NONE = new MessageFilter() {};

    default @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
        return message;
    }

    /** Returns the node from which {@code message} appears to come when it arrives. */
    default int filterSender(ClusterMap receiverMap, int senderId, int receiverId, PeerMessage message) {
        return senderId;
    }

    /** Applies {@link #filterPeerMessage} to the message inside any envelopes. */
    default @Nullable PeerMessage filterContent(int senderId, int receiverId, PeerMessage message) {
        return switch (message) {
            case PeerMessage.GapEnvelope envelope -> {
                PeerMessage content = filterContent(senderId, receiverId, envelope.content());
                yield content == null
                        ? null
                        : new PeerMessage.GapEnvelope(
                                envelope.baseVersion(), envelope.version(), envelope.changes(), content);
            }
            case PeerMessage.RouteEnvelope envelope -> {
                PeerMessage content = filterContent(envelope.sourceId(), envelope.destinationId(), envelope.content());
                yield content == null
                        ? null
                        : new PeerMessage.RouteEnvelope(
                                envelope.sourceId(),
                                envelope.destinationId(),
                                envelope.incarnation(),
                                envelope.echoedNonce(),
                                content);
            }
            default -> filterPeerMessage(senderId, receiverId, message);
        };
    }

    default @Nullable Request filterRequest(int nodeId, Request request) {
        return request;
    }

    /** {@code request} is the one that the client sent, before {@link #filterRequest}. */
    default @Nullable Reply filterReply(int nodeId, Request request, Reply reply) {
        return reply;
    }
}
