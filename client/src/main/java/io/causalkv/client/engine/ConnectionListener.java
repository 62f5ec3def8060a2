package io.causalkv.client.engine;

import io.causalkv.core.wire.Reply;

/** Receives the events of one {@link Connection}, on the engine's thread. */
public interface ConnectionListener {
    void handleReply(Reply reply);

    /** Returns the index of the IP address to connect to, among those that the host name has. */
    default int selectAddress(int addressCount) {
        return 0;
    }

    /** Reports that bytes have arrived, so that the transfer of a long reply is not taken for silence. */
    default void handleActivity() {}

    /**
     * Reports the end of the connection.
     *
     * @param wasEstablished false only if no request can have reached the node
     */
    void handleClose(String reason, boolean wasEstablished);
}
