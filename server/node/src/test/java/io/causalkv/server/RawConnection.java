package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Address;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;

/** A blocking connection that sends whatever a test asks for. */
record RawConnection(Socket socket) implements AutoCloseable {
    static final Request.Hello HELLO = new Request.Hello(0, RequestCodec.WIRE_VERSION, 0, "", "", "");

    static RawConnection wrapSocket(Socket socket) throws IOException {
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.setTcpNoDelay(true);
        return new RawConnection(socket);
    }

    static RawConnection connect(Address address) throws IOException {
        return wrapSocket(new Socket(address.host(), address.port()));
    }

    static RawConnection connectClient(Address address, String site) throws IOException {
        RawConnection connection = connect(address);
        assertThat(connection.exchangeMessages(new Request.Hello(0, RequestCodec.WIRE_VERSION, 0, site, "", "")))
                .isInstanceOf(Reply.NodeState.class);
        return connection;
    }

    static <T> byte[] encodeFrame(BiConsumer<ByteBuf, T> encoder, T message) {
        ByteBuf output = Unpooled.buffer();
        Frames.writeFrame(output, encoder, message);
        return ByteBufUtil.getBytes(output);
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    <T> void sendFrame(BiConsumer<ByteBuf, T> encoder, T message) throws IOException {
        sendBytes(encodeFrame(encoder, message));
    }

    void sendRequest(Request request) throws IOException {
        sendFrame(RequestCodec::writeRequest, request);
    }

    <T> T readFrame(Function<ByteBuf, T> decoder) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return Fields.decodeFully(Unpooled.wrappedBuffer(frame), decoder);
    }

    Reply readReply() throws IOException {
        return readFrame(ReplyCodec::readReply);
    }

    Reply exchangeMessages(Request request) throws IOException {
        sendRequest(request);
        return readReply();
    }

    void expectFailure(long requestId, ErrorCode code) throws IOException {
        assertThat(readReply()).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).as(failure.message()).isEqualTo(code);
            assertThat(failure.id()).isEqualTo(requestId);
        });
    }

    /** Discards input until the other side closes the connection, and returns the number of bytes. */
    long waitUntilClosed() throws IOException {
        try {
            return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (SocketException | SSLException reset) {
            return 0;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
