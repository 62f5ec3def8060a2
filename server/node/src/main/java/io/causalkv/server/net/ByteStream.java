package io.causalkv.server.net;

import io.netty.buffer.ByteBuf;

/** An established connection, after TLS. Only the node's loop uses it. */
public interface ByteStream {
    void setListener(Listener listener);

    /** Takes ownership of {@code chunk} and sends it. */
    void writeChunk(ByteBuf chunk);

    /** Returns the memory of the chunks that the operating system has not accepted yet. */
    long getUnsentBytes();

    /** See {@link SocketStream#readSendIdleNanos(io.netty.channel.Channel)}. */
    default long readSendIdleNanos() {
        return Long.MAX_VALUE;
    }

    /** Pauses or resumes reading. A few chunks may still arrive after a pause. */
    void setReading(boolean reading);

    /** Closes the connection. Chunks that the operating system cannot accept at once are lost. */
    void close();

    /** Receives the events of a stream. */
    interface Listener {
        /** Takes ownership of {@code chunk}. */
        void handleChunk(ByteBuf chunk);

        /** Reports that {@link ByteStream#getUnsentBytes} has decreased. */
        default void handleSent() {}

        /** The last event, whichever side closed the connection. Never called from within {@link ByteStream#close}. */
        void handleClose();
    }
}
