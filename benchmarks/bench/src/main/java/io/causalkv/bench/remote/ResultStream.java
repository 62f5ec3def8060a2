package io.causalkv.bench.remote;

import io.causalkv.bench.measure.IntervalResult;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;

/**
 * One end of the connection between a generator and the collector. It carries data only:
 *
 * <pre>
 * generator                                       collector
 * MAGIC, fingerprint, index, count         -->
 *                                          <--    the reason for a rejection, or an empty string
 * PROGRESS ..., PRELOADED context          -->
 *                                          <--    microseconds until time 0, the context of the whole preload
 * INTERVAL ..., HISTORY rows               -->
 *                                          <--    one byte, when it has the history
 * </pre>
 *
 * A generator may send FAILED with a message in place of any tagged item.
 */
final class ResultStream implements Closeable {
    /** "ckvb" and the version of this format. */
    static final long MAGIC = 0x636B7662_00000002L;

    static final int PROGRESS = 1;
    static final int PRELOADED = 2;
    static final int INTERVAL = 3;
    static final int HISTORY = 4;
    static final int FAILED = 5;

    private static final int BUFFER_BYTES = 1 << 16;

    final Socket socket;
    final DataInputStream input;
    final DataOutputStream output;

    ResultStream(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
    }

    /** Returns a hash of everything that all processes of a run must agree on. */
    static int computeFingerprint(RunPlan plan) {
        return List.of(plan.map().getClusterId(), plan.map().getEpoch(), plan.warmUpSeconds(), plan.workload())
                .toString()
                .hashCode();
    }

    void writeContext(Context context) throws IOException {
        ByteBuf buffer = Unpooled.buffer();
        ContextCodec.writeContext(buffer, context);
        output.writeShort(buffer.readableBytes());
        output.write(ByteBufUtil.getBytes(buffer));
    }

    Context readContext() throws IOException {
        byte[] bytes = new byte[input.readUnsignedShort()];
        input.readFully(bytes);
        return Fields.decodeFully(Unpooled.wrappedBuffer(bytes), ContextCodec::readContext);
    }

    void writeInterval(IntervalResult result) throws IOException {
        output.writeInt(result.second());
        result.sample().writeTo(output);
        output.writeShort(result.refusedKeyIds().length);
        for (int keyId : result.refusedKeyIds()) {
            output.writeInt(keyId);
        }
    }

    IntervalResult readInterval() throws IOException {
        int second = input.readInt();
        Sample sample = Sample.readFrom(input);
        int[] keyIds = new int[input.readUnsignedShort()];
        for (int index = 0; index < keyIds.length; index++) {
            keyIds[index] = input.readInt();
        }
        return new IntervalResult(second, sample, keyIds);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
