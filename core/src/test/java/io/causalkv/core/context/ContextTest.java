package io.causalkv.core.context;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class ContextTest {
    /** Includes the word boundaries of NodeSet, and 999, which no context caps. */
    private static final List<Integer> ORIGINS = List.of(0, 1, 2, 63, 64, 130, 999);

    private static final long MAX_POSITION = 12;

    @Provide
    Arbitrary<Context> contexts() {
        Arbitrary<Integer> origins = Arbitraries.of(ORIGINS.subList(0, ORIGINS.size() - 1));
        Arbitrary<Long> positions = Arbitraries.longs().between(0, MAX_POSITION);
        Arbitrary<NodeSet> nodeSets = origins.array(int[].class).ofMaxSize(4).map(NodeSet::of);
        Arbitrary<Cap> caps = Combinators.combine(positions, nodeSets).as(Cap::new);
        Arbitrary<Dot> dots =
                Combinators.combine(origins, positions).as((origin, position) -> new Dot(origin, position, 7));
        return Combinators.combine(
                        Arbitraries.integers().between(0, 2),
                        positions,
                        caps.list().ofMaxSize(3),
                        dots.list().ofMaxSize(5))
                .as((epoch, timestamp, capList, dotList) ->
                        Context.of(epoch, timestamp, capList).addDots(dotList.toArray(Dot[]::new)));
    }

    @Property
    void unionCoversExactlyWhatEitherOperandCovers(
            @ForAll("contexts") Context left, @ForAll("contexts") Context right) {
        var expected = new HashSet<>(listCoveredDots(left));
        expected.addAll(listCoveredDots(right));
        assertThat(listCoveredDots(left.uniteWith(right))).isEqualTo(expected);
        assertThat(left.uniteWith(right).getEpoch()).isEqualTo(Math.max(left.getEpoch(), right.getEpoch()));
    }

    @Property
    void unionIsCommutativeAssociativeAndIdempotent(
            @ForAll("contexts") Context first, @ForAll("contexts") Context second, @ForAll("contexts") Context third) {
        assertThat(first.uniteWith(second)).isEqualTo(second.uniteWith(first));
        assertThat(first.uniteWith(second).uniteWith(third)).isEqualTo(first.uniteWith(second.uniteWith(third)));
        assertThat(first.uniteWith(first)).isEqualTo(first);
    }

    @Property
    void containsLimitsComparesEveryOrigin(@ForAll("contexts") Context left, @ForAll("contexts") Context right) {
        boolean expected = left.getEpoch() >= right.getEpoch()
                && ORIGINS.stream().allMatch(origin -> left.getLimit(origin) >= right.getLimit(origin));
        assertThat(left.containsLimits(right)).isEqualTo(expected);
    }

    @Property
    void findsTheLowestLimitAndTheCappedOrigins(@ForAll("contexts") Context left, @ForAll("contexts") Context right) {
        assertThat(left.getMinLimit())
                .isEqualTo(ORIGINS.stream().mapToLong(left::getLimit).min().orElseThrow());
        assertThat(left.hasCapsFor(right.getCappedOrigins()))
                .isEqualTo(right.getCappedOrigins().stream().allMatch(left::hasCap));
    }

    @Property
    void truncationLowersEveryLimit(
            @ForAll("contexts") Context context, @ForAll @LongRange(max = MAX_POSITION) long position) {
        Context truncated = context.truncateAt(position);
        assertThat(truncated.getDots()).isEmpty();
        assertThat(ORIGINS)
                .allMatch(origin -> truncated.getLimit(origin) == Math.min(position, context.getLimit(origin)));
    }

    @Property
    void encodingRoundTrips(@ForAll("contexts") Context context) {
        assertThat(Fields.decodeFully(encodeContext(context), ContextCodec::readContext))
                .isEqualTo(context);
    }

    @Test
    void encodesHundredsOfDots() {
        Context context = Context.EMPTY.addDots(IntStream.rangeClosed(1, 300)
                .mapToObj(index -> new Dot(index, index, index))
                .toArray(Dot[]::new));
        assertThat(Fields.decodeFully(encodeContext(context), ContextCodec::readContext))
                .isEqualTo(context);
    }

    @Test
    void decodesAnyContextFromNodeButOnlyBoundedOneFromClient() {
        Context context = Context.of(
                0,
                10_000,
                IntStream.range(0, 4097)
                        .mapToObj(nodeId -> new Cap(nodeId, NodeSet.of(nodeId)))
                        .toList());

        assertThat(Fields.decodeFully(encodeContext(context), ContextCodec::readContext))
                .isEqualTo(context);
        assertThatThrownBy(() -> Fields.decodeFully(encodeContext(context), ContextCodec::readClientContext))
                .isInstanceOf(InvalidInputException.class);
    }

    @Test
    void boundsTheMemoryOfTheCapsOfAClient() {
        IntFunction<Context> createContext = firstNodeId -> Context.of(
                0,
                10_000,
                IntStream.range(0, 1024)
                        .mapToObj(index -> new Cap(index, NodeSet.of(firstNodeId + index)))
                        .toList());

        assertThat(Fields.decodeFully(encodeContext(createContext.apply(7_000)), ContextCodec::readClientContext))
                .isEqualTo(createContext.apply(7_000));
        assertThatThrownBy(() ->
                        Fields.decodeFully(encodeContext(createContext.apply(60_000)), ContextCodec::readClientContext))
                .hasMessageContaining("bytes of memory");
    }

    @Test
    void capOfFiveLargeSitesTakesUnderTwentyBytes() {
        NodeSet failed = NodeSet.of(IntStream.concat(IntStream.range(168, 336), IntStream.range(504, 756))
                .toArray());
        long timestamp = 1_800_000_000_000_000L;
        Context context = Context.of(0, timestamp, List.of(new Cap(timestamp - 600_000_000, failed)));
        assertThat(encodeContext(context).readableBytes()
                        - encodeContext(Context.of(0, timestamp)).readableBytes())
                .isLessThan(20);
    }

    private static ByteBuf encodeContext(Context context) {
        ByteBuf buffer = Unpooled.buffer();
        ContextCodec.writeContext(buffer, context);
        return buffer;
    }

    private static Set<Dot> listCoveredDots(Context context) {
        var covered = new HashSet<Dot>();
        for (int origin : ORIGINS) {
            for (long position = 1; position <= MAX_POSITION; position++) {
                var dot = new Dot(origin, position, 7);
                if (context.coversByLimit(dot) || context.listsDot(dot)) {
                    covered.add(dot);
                }
            }
        }
        return covered;
    }
}
