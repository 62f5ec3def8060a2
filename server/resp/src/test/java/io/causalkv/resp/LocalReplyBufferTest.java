package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalReplyBufferTest {
    private static final int VALUE_BYTES = 1000;

    @Test
    void refusesOnlyValuesAboveTheLimitUntilTheOthersAreDelivered() {
        var buffer = new LocalReplyBuffer(2 * VALUE_BYTES);
        List<Reply> replies = List.of(
                createValueReply(1), createValueReply(2), createValueReply(3), new Reply.Done(4, Context.EMPTY));

        for (int round = 0; round < 2; round++) {
            replies.forEach(buffer::addReply);

            assertThat(buffer.removeReply()).isSameAs(replies.get(0));
            assertThat(buffer.removeReply()).isSameAs(replies.get(1));
            assertThat((Reply.Failure) buffer.removeReply())
                    .returns(3L, Reply.Failure::id)
                    .returns(ErrorCode.OVERLOADED, Reply.Failure::code);
            assertThat(buffer.removeReply()).isSameAs(replies.get(3));
            assertThat(buffer.isEmpty()).isTrue();
        }
    }

    private static Reply createValueReply(long id) {
        return new Reply.Value(id, Context.EMPTY, new Version(1, 0), new byte[VALUE_BYTES], Long.MAX_VALUE);
    }
}
