package io.causalkv.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The result of the command with which a client fetches its user's secrets for signing tokens: a count, and each secret. */
public final class TokenKeysCodec {
    public static final String COMMAND = "token-keys";

    /** Takes a binary token of any user, and returns one that the caller's keys have signed. */
    public static final String EXCHANGE_COMMAND = "exchange-token";

    private TokenKeysCodec() {}

    public static byte[] encodeSecrets(List<byte[]> secrets) {
        ByteBuf output = Unpooled.buffer();
        Fields.writeList(output, secrets, Fields::writeBytes);
        return ByteBufUtil.getBytes(output);
    }

    public static List<byte[]> decodeSecrets(byte[] payload) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(payload), input -> Fields.readList(input, Fields::readBytes));
    }
}
