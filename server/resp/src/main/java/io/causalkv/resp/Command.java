package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The implementation of a command. Arguments include the name. An {@link InvalidInputException} is an error reply. */
sealed interface Command {
    /** A command that is unknown, unsupported or malformed. */
    record Refused(RespValue.ErrorReply error) implements Command {}

    /** A command that uses only the state of its connection, and returns its reply. */
    record Local(BiFunction<ClientState, List<byte[]>, RespValue> handler) implements Command {}

    /** A command that runs in a session, and ends through its {@link Execution}. */
    sealed interface InSession extends Command {
        void startCommand(Execution execution, List<byte[]> arguments);
    }

    /** A command that changes no data. */
    record Query(BiConsumer<Execution, List<byte[]>> handler) implements InSession {
        @Override
        public void startCommand(Execution execution, List<byte[]> arguments) {
            handler.accept(execution, arguments);
        }
    }

    record Write(BiConsumer<Execution, List<byte[]>> handler) implements InSession {
        @Override
        public void startCommand(Execution execution, List<byte[]> arguments) {
            handler.accept(execution, arguments);
        }
    }

    /** A read of given keys. Consecutive ones may share a snapshot. */
    record Read(
            Function<List<byte[]>, List<Key>> keyLister,
            BiFunction<List<byte[]>, List<ReadResult>, RespValue> replyBuilder)
            implements InSession {
        @Override
        public void startCommand(Execution execution, List<byte[]> arguments) {
            execution.readKeys(keyLister.apply(arguments), results -> replyBuilder.apply(arguments, results));
        }
    }

    /** SESSION IMPORT, which may wait for the verification of its token. */
    record Import() implements Command {}

    /** SESSION RUN or PREPARE, which has a session of its own. */
    record Run() implements Command {}

    /** SESSION TIME, which needs no session. */
    record Time() implements Command {}

    /** EXEC, which runs a {@link MultiBlock}. */
    record Exec() implements Command {}
}
