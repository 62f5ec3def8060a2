package io.causalkv.core.context;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.ContextCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProvenanceTest {
    private static final Stamp BEFORE_GAP = new Stamp(10, 0);
    private static final Stamp AFTER_GAP = new Stamp(10, 200);
    private static final Context EARLIER =
            Context.of(0, 150, List.of(new Cap(120, NodeSet.of(1, 70)))).withProvenance(Provenance.of(BEFORE_GAP));
    private static final Context LATER = Context.of(0, 300).withProvenance(Provenance.of(AFTER_GAP));

    @Test
    void keepsTheLimitsOfOperandsWithDifferentStamps() {
        Context united = LATER.uniteWith(EARLIER);

        assertThat(united).isEqualTo(EARLIER.uniteWith(LATER)).isEqualTo(united.uniteWith(EARLIER));
        assertThat(united.listOperands())
                .containsExactly(
                        EARLIER.listOperands().get(0), LATER.listOperands().get(0));
    }

    @Test
    void keepsNoOperandIfTheStampsAreEqualOrOneContextIsEmpty() {
        Context united = Context.EMPTY.uniteWith(LATER).uniteWith(EARLIER.withProvenance(LATER.getProvenance()));

        assertThat(united).isEqualTo(LATER);
    }

    @Test
    void replacesTooManyOperandsByOneWithTheOldestStamp() {
        Context united = LongStream.rangeClosed(0, Provenance.MAX_OPERAND_COUNT)
                .mapToObj(index -> Context.of(0, 100 + index).withProvenance(Provenance.of(new Stamp(10, 50 + index))))
                .reduce(Context.EMPTY, Context::uniteWith);

        assertThat(united.listOperands())
                .containsExactly(new Provenance.Operand(Stamp.OLDEST, Context.of(0, 116), 116));
    }

    @ParameterizedTest
    @CsvSource({"508,0", "120,65000"})
    void keepsAUnionDecodableIfAnOperandHasManyOrLargeCaps(int capCount, int firstNodeId) {
        List<Cap> caps = IntStream.range(0, capCount)
                .mapToObj(index -> new Cap(100 + index, NodeSet.of(firstNodeId + index)))
                .toList();
        Context united = Context.of(0, 1000, caps)
                .withProvenance(Provenance.of(BEFORE_GAP))
                .uniteWith(LATER);

        assertThat(ContextCodec.readClientContext(encodeContext(united))).isEqualTo(united);
        assertThat(united.listOperands())
                .containsExactly(new Provenance.Operand(Stamp.OLDEST, Context.of(0, 1000), 1000));
    }

    @Test
    void removesOnlyTheOperandsThatANodeHasChecked() {
        Context sent = LATER.uniteWith(EARLIER);
        Provenance provenance = sent.getProvenance();

        assertThat(provenance.removeCheckedOperands(sent, LATER)).isEqualTo(LATER.getProvenance());
        assertThat(provenance.removeCheckedOperands(LATER, LATER)).isEqualTo(provenance);
        assertThat(provenance.removeCheckedOperands(sent, Context.of(0, 300)))
                .as("after the reply of an earlier release")
                .isEqualTo(provenance);
    }

    @Test
    void decodesWhatItEncodesWithAndWithoutCapsAndDigests() {
        Context stampAboveTimestamp = Context.EMPTY.withProvenance(Provenance.of(AFTER_GAP));
        for (Context limits : List.of(EARLIER, LATER, LATER.uniteWith(EARLIER), stampAboveTimestamp)) {
            for (Context context : List.of(
                    limits,
                    limits.addDots(new Dot(1, 400, 7)),
                    limits.addDots(new Dot(1, 400, 7, 9)),
                    limits.addDots(new Dot(1, 400, 7, 9), new Dot(2, 500, 7), new Dot(2, 600, 7)))) {
                ByteBuf encoded = encodeContext(context);

                assertThat(ContextCodec.readClientContext(encoded)).isEqualTo(context);
                assertThat(encoded.isReadable()).isFalse();
            }
        }
    }

    @Test
    void refusesAProvenanceThatEndsInsideAnOperand() {
        ByteBuf encoded = encodeContext(LATER.uniteWith(EARLIER));
        int capCountIndex = Long.BYTES + 1;
        encoded.setByte(capCountIndex, encoded.getByte(capCountIndex) - 1);

        assertThatThrownBy(() -> ContextCodec.readClientContext(encoded))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("inside an operand");
    }

    private static ByteBuf encodeContext(Context context) {
        ByteBuf encoded = Unpooled.buffer();
        ContextCodec.writeContext(encoded, context);
        return encoded;
    }
}
