package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.server.admission.MemoryAccount;
import java.util.List;
import java.util.function.Consumer;

/** SESSION EXPORT, IMPORT and RESET. */
final class SessionCommands {
    private SessionCommands() {}

    static void runExport(Execution execution, List<byte[]> arguments) {
        RespServer server = execution.getServer();
        server.getEngine()
                .compactSession(
                        execution.getSession(),
                        Callback.of(
                                compacted ->
                                        execution.finishWith(server.encodeToken(execution.getPrincipal(), compacted)),
                                failure -> execution.finishWith(RespErrors.createError(failure))));
    }

    static void runImport(ClientState client, List<byte[]> arguments, Consumer<RespValue> onReply) {
        MemoryAccount memory = client.getServer().getMemory();
        if (memory.isExhausted() && client.getSession().getMemoryBytes() > memory.getGuaranteedBytes()) {
            onReply.accept(RespErrors.createError(ErrorCode.OVERLOADED, "the node has no memory for a larger session"));
            return;
        }
        Consumer<SessionState> onDecoded = imported -> {
            client.getSession().importState(imported);
            onReply.accept(RespValue.Status.OK);
        };
        client.getServer()
                .decodeToken(
                        client.getPrincipal(),
                        arguments.get(2),
                        Callback.of(onDecoded, failure -> onReply.accept(RespErrors.createError(failure))));
    }

    static RespValue runReset(ClientState client, List<byte[]> arguments) {
        client.getSession().resetSession();
        return RespValue.Status.OK;
    }
}
