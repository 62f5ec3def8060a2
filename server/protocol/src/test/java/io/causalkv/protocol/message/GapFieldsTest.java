package io.causalkv.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.GapTable.Retention;
import io.causalkv.protocol.model.StreamGap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class GapFieldsTest {
    @Test
    void decodesAGapThatFollowsAReboot() {
        var expected = new StreamGap(10, 12, 13, 20, NodeSet.of(2), NodeSet.of(1), NodeSet.EMPTY, 5, 15);
        ByteBuf buffer = Unpooled.buffer();

        GapFields.writeGap(buffer, expected);

        assertThat(GapFields.readGap(buffer)).isEqualTo(expected);
        assertThat(buffer.isReadable()).isFalse();
    }

    @Test
    void decodesAClosedRange() {
        var range = new GapTable.Range(1, 10, 11, 20, true, 2);
        var expected = List.of(new GapTable.OriginGaps(3, 5, List.of(), List.of(), List.of(range.toClosedRange())));
        ByteBuf buffer = Unpooled.buffer();

        GapFields.writeTable(buffer, expected);

        assertThat(GapFields.readTable(buffer)).isEqualTo(expected);
    }

    @Test
    void decodesOpenAndSkippedRanges() {
        List<GapTable.OriginGaps> expected = List.of(new GapTable.OriginGaps(
                3,
                5,
                List.of(new GapTable.Range(1, 10, 11, 20, false, 2), new GapTable.Range(1, 30, 31, 40, true, 2)),
                List.of(
                        new GapTable.Range(1, 11, 11, 20, false, 2, 7, false, Retention.EVICTABLE),
                        new GapTable.Range(1, 31, 32, 40, false, 2, 7, true, Retention.EVICTABLE),
                        new GapTable.Range(1, 41, 41, 50, false, 2, 7, false, Retention.HULL),
                        new GapTable.Range(1, 51, 52, 60, false, 2, 7, false, Retention.ABOVE_FORK),
                        new GapTable.Range(1, 61, 62, 70, false, 2, 7, true, Retention.EXACT))));
        ByteBuf buffer = Unpooled.buffer();

        GapFields.writeTable(buffer, expected);

        assertThat(GapFields.readTable(buffer)).isEqualTo(expected);
        assertThat(buffer.isReadable()).isFalse();
    }
}
