package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.core.ErrorCode;
import io.causalkv.server.admission.MemoryAccount;
import java.util.List;

/** SESSION EXPORT, IMPORT and RESET. */
final class SessionCommands {
    private SessionCommands() {}

    static void runExport(Execution execution, List<byte[]> arguments) {
        RespServer server = execution.getServer();
        server.getEngine()
                .compactSession(
                        execution.getSession(),
                        Callback.of(
                                compacted -> execution.finishWith(server.encodeToken(compacted)),
                                failure -> execution.finishWith(RespErrors.createError(failure))));
    }

    static RespValue runImport(ClientState client, List<byte[]> arguments) {
        MemoryAccount memory = client.getServer().getMemory();
        if (memory.isExhausted() && client.getSession().getMemoryBytes() > memory.getGuaranteedBytes()) {
            return RespErrors.createError(ErrorCode.OVERLOADED, "the node has no memory for a larger session");
        }
        client.getSession().importState(client.getServer().decodeToken(arguments.get(2)));
        return RespValue.Status.OK;
    }

    static RespValue runReset(ClientState client, List<byte[]> arguments) {
        client.getSession().resetSession();
        return RespValue.Status.OK;
    }
}
