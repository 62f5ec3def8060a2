package io.causalkv.protocol.host;

import io.causalkv.protocol.message.PeerMessage;

/**
 * Sends messages to other nodes.
 *
 * <p>Messages may be lost, for example when a connection breaks or its bounded buffer is full, but never duplicated.
 * From one node to another:
 *
 * <ul>
 *   <li>Messages of one {@link Lane} arrive in order, even across reconnections. Those of different lanes arrive in any
 *       order.
 *   <li>Once a message from a start of the sender has arrived, none from an earlier start arrives in any lane.
 *       {@link PeerMessage.Status#echoedIncarnation} relies on this.
 * </ul>
 *
 * <p>The protocol itself tolerates reordering within a lane, which a change of the route to a peer causes.
 */
public interface PeerNetwork {
    long MAX_DEFERRAL_MICROS = 20_000;

    void sendMessage(int nodeId, PeerMessage message);

    /**
     * Sends a message that no request waits for. The host may hold it for {@link #MAX_DEFERRAL_MICROS}, so that it shares a
     * packet with others. It keeps its order within its lane.
     */
    default void sendDeferrableMessage(int nodeId, PeerMessage message) {
        sendMessage(nodeId, message);
    }

    /** Returns whether the process of {@code nodeId} is starting, or has first connected within the last three failure timeouts. */
    default boolean isPeerStarting(int nodeId) {
        return false;
    }

    /** Returns whether part of a message from {@code nodeId} has just arrived. A large message takes long on a slow link. */
    default boolean isReceivingMessage(int nodeId, Lane lane) {
        return false;
    }

    /**
     * Returns whether, within the last failure timeout, a message from {@code nodeId} has been arriving for over a
     * quarter of that timeout. The peer is then alive, and its silence in {@code lane} is that of a slow link.
     */
    default boolean hasSlowInboundMessage(int nodeId, Lane lane) {
        return false;
    }

    /** As {@link #hasSlowInboundMessage}, for a message to {@code nodeId}. */
    default boolean hasSlowOutboundMessage(int nodeId, Lane lane) {
        return false;
    }
}
