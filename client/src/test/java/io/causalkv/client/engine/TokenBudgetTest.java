package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenBudgetTest {
    private static final long NOW = FakeCluster.START_TIME_MICROS;
    private static final TokenCodec CODEC = new TokenCodec(1, List.of(new TokenKey(new byte[16])));

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"0,60", "0,400", "3,400", "40,60", "300,0", "300,20000"})
    void tokenIsShortAndCoversTheSession(int capCount, int dotCount) {
        Context context = createContext(capCount, dotCount);

        String token = CODEC.encodeText(new SessionState(context, 2 * NOW));

        assertThat(token).hasSizeLessThan(1024);
        Context decoded = CODEC.decodeText(token, 0).getContext();
        assertThat(decoded.containsLimits(context)).isTrue();
        assertThat(context.getDots()).allMatch(dot -> decoded.listsDot(dot) || decoded.coversByLimit(dot));
    }

    @ParameterizedTest
    @CsvSource({"0,50", "10,40"})
    void tokenIsExactWhileItFits(int capCount, int dotCount) {
        Context context = createContext(capCount, dotCount);

        assertThat(CODEC.decodeText(CODEC.encodeText(new SessionState(context, 0)), 0)
                        .getContext())
                .isEqualTo(context);
    }

    private Context createContext(int capCount, int dotCount) {
        List<Cap> caps = Stream.generate(
                        () -> new Cap(NOW - random.nextLong(1L << 32), NodeSet.of(random.nextInt(1000))))
                .limit(capCount)
                .toList();
        return Context.of(0, NOW, caps)
                .addDots(Stream.generate(() -> new Dot(
                                random.nextInt(1000), NOW + random.nextInt(400_000), random.nextLong(Long.MAX_VALUE)))
                        .limit(dotCount)
                        .toArray(Dot[]::new));
    }
}
