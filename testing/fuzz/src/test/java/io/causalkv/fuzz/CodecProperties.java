package io.causalkv.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** What every decoder must do with arbitrary input. */
final class CodecProperties {
    private CodecProperties() {}

    /** Checks that {@code input} is refused with a typed error, or yields a message that survives a round trip. */
    static <T> void checkCodec(byte[] input, Function<ByteBuf, T> decoder, BiConsumer<ByteBuf, T> encoder) {
        T message;
        try {
            message = decodeMessage(input, decoder);
        } catch (InvalidInputException refused) {
            return;
        }
        byte[] canonical = encodeMessage(message, encoder);
        assertThat(encodeMessage(decodeMessage(canonical, decoder), encoder)).isEqualTo(canonical);
    }

    private static <T> T decodeMessage(byte[] input, Function<ByteBuf, T> decoder) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(input), decoder);
    }

    private static <T> byte[] encodeMessage(T message, BiConsumer<ByteBuf, T> encoder) {
        ByteBuf output = Unpooled.buffer();
        encoder.accept(output, message);
        return ByteBufUtil.getBytes(output);
    }
}
