package io.causalkv.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.core.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

class TokenFuzzTest {
    private static final long CLUSTER_TIME_MICROS = 1L << 51;
    private static final TokenCodec UNSIGNED = new TokenCodec(1, List.of());
    private static final TokenCodec SIGNED = new TokenCodec(1, List.of(new TokenKey(new byte[32])));

    @FuzzTest
    void refusesOrRoundTripsAnyInput(byte[] input) {
        String text = new String(input, StandardCharsets.UTF_8);
        assertThat(tryDecode(() -> SIGNED.decodeText(text, CLUSTER_TIME_MICROS)))
                .isEmpty();
        assertThat(tryDecode(() -> SIGNED.decodeBytes(input, CLUSTER_TIME_MICROS)))
                .isEmpty();

        tryDecode(() -> UNSIGNED.decodeBytes(appendChecksum(input), CLUSTER_TIME_MICROS))
                .map(SIGNED::encodeText)
                .ifPresent(token -> assertThat(SIGNED.encodeText(SIGNED.decodeText(token, CLUSTER_TIME_MICROS)))
                        .isEqualTo(token));
    }

    private static Optional<SessionState> tryDecode(Supplier<SessionState> decoder) {
        try {
            return Optional.of(decoder.get());
        } catch (InvalidInputException refused) {
            return Optional.empty();
        }
    }

    /** Lets the fuzzer reach the fields behind the checksum. */
    private static byte[] appendChecksum(byte[] body) {
        var checksum = new CRC32C();
        checksum.update(body);
        return ByteBuffer.allocate(body.length + Integer.BYTES)
                .put(body)
                .putInt((int) checksum.getValue())
                .array();
    }
}
