package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The implementation of a command. Arguments include the name. An {@link InvalidInputException} is an error reply. */
sealed interface Command {
    /** A command that writes its reply within the call. */
    record Immediate(BiConsumer<RespConnection, List<byte[]>> handler) implements Command {}

    /** A command that ends through {@link RespConnection#replyWith}. */
    record Deferred(BiConsumer<RespConnection, List<byte[]>> handler) implements Command {}

    /** A read of given keys. Consecutive ones may share a snapshot. */
    record Read(Function<List<byte[]>, List<Key>> keyLister, BiConsumer<RespWriter, List<ReadResult>> replyWriter)
            implements Command {}
}
