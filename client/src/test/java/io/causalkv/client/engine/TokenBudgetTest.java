package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenBudgetTest {
    private static final long NOW = FakeCluster.START_TIME_MICROS;
    private static final ClusterMap MAP = FakeCluster.createMap(0, 0, 1, 2);
    private static final TokenCodec CODEC = new TokenCodec(1, List.of(new TokenKey(new byte[16])));

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"0,60", "0,400", "3,400", "40,60", "300,0", "300,20000"})
    void tokenIsShortAndKeepsADotForEachDot(int capCount, int dotCount) {
        Context context = createContext(capCount, dotCount, 20);

        String token = CODEC.encodeText(new SessionState(TokenBudget.shrinkContext(context, MAP), 2 * NOW));

        assertThat(token).hasSizeLessThan(1024);
        Context decoded = CODEC.decodeText(token, 0).getContext();
        assertThat(decoded.containsLimits(context)).isTrue();
        assertThat(context.getDots()).allMatch(dot -> decoded.listsDot(dot) || hasShardDot(decoded, dot));
    }

    @ParameterizedTest
    @CsvSource({"0,50", "10,40"})
    void tokenIsExactWhileItFits(int capCount, int dotCount) {
        Context context = createContext(capCount, dotCount, 1000);

        assertThat(TokenBudget.shrinkContext(context, MAP)).isEqualTo(context);
    }

    @Test
    void failsIfUncoveredDotsAreInTooManyStreams() {
        var cluster = new FakeCluster();
        cluster.nodes.forEach(node -> node.mode = FakeCluster.Mode.SILENT);
        var session = new SessionState(createContext(0, 400, 1000), 0);
        var outcomes = new ArrayList<Object>();

        ClientEngine engine = cluster.startEngine(EngineConfig.DEFAULT);
        engine.compactSession(session, Callback.of(outcomes::add, failure -> outcomes.add(failure.code())));
        cluster.runFor(4_000_000);

        assertThat(outcomes).containsExactly(ErrorCode.TOO_MANY_DEPENDENCIES);
        assertThat(session.getContext().getDotCount()).isEqualTo(400);
    }

    @Test
    void waitsForTheHandoffOfOldDots() {
        var cluster = new FakeCluster();
        ClientEngine engine = cluster.startEngine(EngineConfig.DEFAULT);
        cluster.runFor(8_000_000);
        long handoffMicros = cluster.getClusterTime() + 1_000_000;
        cluster.nodes.forEach(node -> node.interceptor =
                request -> request instanceof Request.Compact compact && cluster.getClusterTime() < handoffMicros
                        ? new Reply.Done(request.id(), compact.context())
                        : null);
        var session = new SessionState(createContext(0, 100, 1), 0);

        Outcome<SessionState> outcome = cluster.runOperation(callback -> engine.compactSession(session, callback));

        assertThat(outcome.getResult().getContext().getDots()).isEmpty();
    }

    @Test
    void reportsACopyThatLaterOperationsDoNotEnlarge() {
        var cluster = new FakeCluster();
        ClientEngine engine = cluster.startEngine(EngineConfig.DEFAULT);
        var session = new SessionState();

        Outcome<SessionState> outcome = cluster.runOperation(callback -> engine.compactSession(session, callback));
        session.mergeState(new SessionState(createContext(0, 400, 1), 0));

        assertThat(CODEC.encodeText(outcome.getResult())).hasSizeLessThan(1024);
    }

    private static boolean hasShardDot(Context context, Dot dot) {
        return dot.position() <= context.getTimestamp()
                && context.getDots().stream()
                        .anyMatch(other -> other.isShardDot()
                                && other.origin() == dot.origin()
                                && other.position() >= dot.position());
    }

    private Context createContext(int capCount, int dotCount, int originCount) {
        List<Cap> caps = Stream.generate(
                        () -> new Cap(NOW - random.nextLong(1L << 32), NodeSet.of(random.nextInt(1000))))
                .limit(capCount)
                .toList();
        return Context.of(0, NOW, caps)
                .addDots(Stream.generate(() -> new Dot(
                                random.nextInt(originCount),
                                NOW - random.nextInt(400_000),
                                Key.of("items", "p" + random.nextInt()).getLocator()))
                        .limit(dotCount)
                        .toArray(Dot[]::new));
    }
}
