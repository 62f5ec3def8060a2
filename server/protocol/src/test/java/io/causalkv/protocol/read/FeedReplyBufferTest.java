package io.causalkv.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import org.junit.jupiter.api.Test;

class FeedReplyBufferTest {
    private static final int PAGE_BYTES = 2 << 20;
    private static final Reply LARGE_REPLY =
            new Reply.Value(1, Context.EMPTY, new Version(1, 1), new byte[4 << 20], 0, null, null, Versioned.NO_EXPIRY);

    @Test
    void keepsOneValueBeyondThePageWhateverTheOrderOfArrival() {
        var budget = new FeedReplyBuffer.Budget(Long.MAX_VALUE);
        var buffer = new FeedReplyBuffer(budget, 64, PAGE_BYTES);

        for (int index = 63; index > 0; index--) {
            buffer.addReply(index, LARGE_REPLY);

            assertThat(buffer.getEndIndex()).isEqualTo(index + 1);
            assertThat(budget.getByteCount()).isBetween(4L << 20, 5L << 20);
        }
        buffer.close();
        buffer.addReply(0, LARGE_REPLY);

        assertThat(budget.getByteCount()).isZero();
    }

    @Test
    void waitsOnlyForItsFirstKeyOnceTheNodeHasNoRoom() {
        var budget = new FeedReplyBuffer.Budget(6 << 20);
        new FeedReplyBuffer(budget, 4, PAGE_BYTES).addReply(1, LARGE_REPLY);
        var buffer = new FeedReplyBuffer(budget, 4, PAGE_BYTES);

        buffer.addReply(1, LARGE_REPLY);

        assertThat(budget.getByteCount()).isLessThan(6 << 20);
        assertThat(buffer.getEndIndex()).isEqualTo(1);
        buffer.addReply(0, LARGE_REPLY);
        assertThat(buffer.findReply(0)).isSameAs(LARGE_REPLY);
    }
}
