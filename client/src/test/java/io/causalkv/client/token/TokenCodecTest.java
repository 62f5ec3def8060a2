package io.causalkv.client.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenCodecTest {
    private static final long NOW = 1_700_000_000_000_000L;
    private static final TokenKey OLD_KEY = new TokenKey("the old signing secret".getBytes(StandardCharsets.UTF_8));
    private static final TokenKey NEW_KEY = new TokenKey("the new signing secret".getBytes(StandardCharsets.UTF_8));
    private static final TokenCodec UNSIGNED = new TokenCodec(7, List.of());
    private static final TokenCodec SIGNED = new TokenCodec(7, List.of(OLD_KEY));
    private static final SessionState SESSION =
            new SessionState(Context.of(1, NOW - 200_000).addDot(new Dot(5, NOW, 99)), 0);

    @Test
    void fitsOneRecentWriteIn32Bytes() {
        assertThat(UNSIGNED.encodeBytes(SESSION)).hasSizeLessThanOrEqualTo(32);
        assertThat(SIGNED.encodeText(SESSION)).matches("[A-Za-z0-9_-]+");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, NOW - 300_000, NOW - 1, NOW, NOW + 1, NOW + 5})
    void restoresTheContextAndTheVersionFloor(long versionFloor) {
        SessionState decoded = encodeAndDecode(new SessionState(SESSION.getContext(), versionFloor));

        assertThat(decoded.getContext()).isEqualTo(SESSION.getContext());
        assertThat(decoded.getVersionFloor()).isEqualTo(versionFloor);
    }

    @Test
    void restoresTheStartTimeRoundedDown() {
        SessionState decoded = encodeAndDecode(new SessionState(SESSION.getContext(), 0, NOW + 1999));

        assertThat(decoded.getStartMicros()).isEqualTo(NOW + 1000);
        assertThat(decoded.getVersionFloor()).isZero();
        assertThat(encodeAndDecode(decoded).getStartMicros()).isEqualTo(NOW + 1000);
    }

    @Test
    void keepsTheStartTimeOfASessionWithAnIndeterminateWrite() {
        SessionState decoded = encodeAndDecode(new SessionState(SESSION.getContext(), NOW + 5, NOW));

        assertThat(decoded.getStartMicros()).isEqualTo(NOW);
        assertThat(decoded.getVersionFloor()).isEqualTo(NOW + 5);
    }

    @Test
    void writesFormat1BelowFeatureLevel5() {
        var codec = new TokenCodec(SIGNED.getClusterId(), List::of, false, () -> false);
        byte[] withStartTime = codec.encodeBytes(new SessionState(SESSION.getContext(), 0, NOW));
        byte[] withFloor = codec.encodeBytes(new SessionState(SESSION.getContext(), NOW + 5, NOW));

        assertThat(List.of(withStartTime[0] >> 2, withFloor[0] >> 2)).containsOnly(1);
        assertThat(codec.decodeBytes(withStartTime, NOW).getStartMicros()).isEqualTo(NOW);
        assertThat(codec.decodeBytes(withFloor, NOW).getStartMicros()).isZero();
        assertThat(codec.decodeBytes(withFloor, NOW).getVersionFloor()).isEqualTo(NOW + 5);
    }

    @Test
    void countsAPastWithoutAStartTimeAsOlderThanEveryLoss() {
        assertThat(encodeAndDecode(SESSION).getStartMicros()).isZero();
        assertThat(encodeAndDecode(new SessionState()).getStartMicros()).isEqualTo(SessionState.NOT_STARTED);
    }

    @Test
    void acceptsAnOldKeyUntilItIsRemoved() {
        String token = SIGNED.encodeText(SESSION);

        assertThat(new TokenCodec(7, List.of(NEW_KEY, OLD_KEY))
                        .decodeText(token, NOW)
                        .getContext())
                .isEqualTo(SESSION.getContext());
        assertRefused(new TokenCodec(7, List.of(NEW_KEY)), token, ErrorCode.TOKEN_INVALID);
    }

    @Test
    void refusesAnUnsignedTokenIfKeysAreConfigured() {
        assertRefused(SIGNED, UNSIGNED.encodeText(SESSION), ErrorCode.TOKEN_INVALID);
    }

    @Test
    void refusesEveryTruncationAndEveryFlippedBit() {
        for (TokenCodec codec : List.of(UNSIGNED, SIGNED)) {
            String token = codec.encodeText(SESSION);
            for (int length = 0; length < token.length(); length++) {
                assertRefused(codec, token.substring(0, length), ErrorCode.TOKEN_INVALID);
            }
            for (int bitIndex = 0; bitIndex < 8 * codec.encodeBytes(SESSION).length; bitIndex++) {
                byte[] bytes = codec.encodeBytes(SESSION);
                bytes[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
                assertThatThrownBy(() -> codec.decodeBytes(bytes, NOW)).isInstanceOf(InvalidInputException.class);
            }
        }
    }

    @Test
    void distinguishesForeignAndFutureTokens() {
        assertRefused(SIGNED, new TokenCodec(8, List.of(NEW_KEY)).encodeText(SESSION), ErrorCode.FOREIGN_CLUSTER);
        assertRefused(
                SIGNED,
                SIGNED.encodeText(new SessionState(Context.of(0, NOW + 60_000_000), 0)),
                ErrorCode.TOKEN_FROM_FUTURE);
        assertRefused(
                SIGNED,
                SIGNED.encodeText(new SessionState(Context.EMPTY, NOW + 60_000_000)),
                ErrorCode.TOKEN_FROM_FUTURE);
    }

    @Property
    void refusesArbitraryBytesWithAnInputError(@ForAll byte[] bytes) {
        assertThatThrownBy(() -> SIGNED.decodeBytes(bytes, NOW)).isInstanceOf(InvalidInputException.class);
    }

    private static SessionState encodeAndDecode(SessionState session) {
        return SIGNED.decodeText(SIGNED.encodeText(session), NOW);
    }

    private static void assertRefused(TokenCodec codec, String token, ErrorCode expected) {
        assertThatThrownBy(() -> codec.decodeText(token, NOW))
                .isInstanceOfSatisfying(
                        InvalidInputException.class,
                        e -> assertThat(e.getCode()).isEqualTo(expected));
    }
}
