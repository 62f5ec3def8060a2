package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteItemCodecTest {
    private static final Version VERSION = new Version(100, 7);

    @Test
    void preservesTheItemsOfABatch() {
        var request = new Request.Write(
                1,
                List.of(
                        createItem("", 0),
                        createItem("a", 3),
                        new WriteItem(createKey("b"), VERSION, null, Versioned.NO_EXPIRY),
                        new WriteItem(createKey("c"), VERSION, new byte[1], 500),
                        new WriteItem(createKey("d"), new Version(100, 7, 200), new byte[1], 500)),
                Context.of(1, 50),
                true);

        assertThat(copyRequest(request)).usingRecursiveComparison().isEqualTo(request);
    }

    @Test
    void refusesRepeatedAndDescendingKeys() {
        assertThatThrownBy(() -> copyBatch(List.of(createItem("b", 0), createItem("b", 0))))
                .hasMessageContaining("not above");
        assertThatThrownBy(() -> copyBatch(List.of(createItem("b", 0), createItem("a", 0))))
                .hasMessageContaining("not above");
    }

    @Test
    void acceptsABatchUpToItsLimits() {
        List<WriteItem> items = IntStream.rangeClosed(1000, 1000 + Limits.MAX_BATCH_ITEMS)
                .mapToObj(number -> createItem(Integer.toString(number), 4092))
                .toList();

        assertThat(copyBatch(items.subList(0, Limits.MAX_BATCH_ITEMS)).countItemBytes())
                .isEqualTo(Limits.MAX_BATCH_BYTES);
        assertThatThrownBy(() -> copyBatch(items)).isInstanceOf(InvalidInputException.class);
        assertThatThrownBy(() -> copyBatch(List.of(createItem("", Limits.MAX_BATCH_BYTES), createItem("a", 0))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BATCH_TOO_LARGE);
    }

    private static Key createKey(String sortKey) {
        return Key.of("k", null, "p", sortKey);
    }

    private static WriteItem createItem(String sortKey, int valueBytes) {
        return new WriteItem(createKey(sortKey), VERSION, new byte[valueBytes], Versioned.NO_EXPIRY);
    }

    private static Request.Write copyBatch(List<WriteItem> items) {
        return (Request.Write) copyRequest(new Request.Write(1, items, Context.EMPTY, false));
    }

    private static Request copyRequest(Request request) {
        ByteBuf frame = Unpooled.buffer();
        RequestCodec.writeRequest(frame, request);
        return Fields.decodeFully(frame, RequestCodec::readRequest);
    }
}
