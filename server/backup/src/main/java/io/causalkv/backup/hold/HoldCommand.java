package io.causalkv.backup.hold;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.backup.PurgeHolds;
import io.causalkv.protocol.message.PurgeHold;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.AdminCommand;
import io.causalkv.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Executes {@link HoldRequest}s. A user who may write changes the own holds, and an admin of all keyspaces any. */
public final class HoldCommand implements AdminCommand {
    /** Every status between two nodes carries the active holds. */
    private static final int MAX_ACTIVE_HOLDS = 64;

    private final NodeContext node;

    private HoldCommand(NodeContext node) {
        this.node = node;
    }

    public static void registerCommand(NodeContext node) {
        node.registerAdminCommand(HoldRequest.COMMAND, new HoldCommand(node));
    }

    @Override
    public void checkAccess(Principal principal, byte[] payload) {
        HoldRequest request = HoldRequest.fromBytes(payload);
        principal.checkWriterOrAdmin(request.user());
        request.holds().forEach(hold -> principal.checkWriterOrAdmin(hold.owner()));
    }

    @Override
    public CompletableFuture<byte[]> execute(byte[] payload) {
        HoldRequest request = HoldRequest.fromBytes(payload);
        if (request.holds().size() > 1) {
            throw Fields.createMalformed("a request may change only one purge hold");
        }
        return node.queryProtocol(protocol -> protocol)
                .thenComposeAsync(protocol -> handleRequest(protocol, request), node.getEventLoop());
    }

    private CompletableFuture<byte[]> handleRequest(ProtocolNode protocol, HoldRequest request) {
        var result = new CompletableFuture<byte[]>();
        Runnable sendReport = () -> result.complete(createReport(protocol).toBytes());
        if (request.holds().isEmpty()) {
            sendReport.run();
            return result;
        }
        PurgeHolds holds = protocol.getPurgeHolds();
        PurgeHold hold = request.holds().getFirst();
        checkHold(hold, holds.listHolds(), protocol.getDiagnostics().timeMicros());
        if (request.onlyIfAbsent()) {
            holds.createHold(hold, sendReport);
        } else {
            holds.mergeHold(hold, sendReport);
        }
        return result;
    }

    private void checkHold(PurgeHold hold, List<PurgeHold> knownHolds, long timeMicros) {
        // An end position in the future would hold the horizon with no active import that an operator could cancel.
        if (Math.max(hold.maxTimestamp(), hold.endPosition())
                > timeMicros + node.getConfig().protocol().maxVersionAgeMicros()) {
            throw new InvalidInputException(
                    timeMicros == 0 ? ErrorCode.RECOVERING : ErrorCode.INVALID_REQUEST,
                    "the times of import " + hold.name() + " are ahead of the cluster's time");
        }
        List<PurgeHold> sameName = knownHolds.stream()
                .filter(known -> known.name().equals(hold.name()))
                .toList();
        if (sameName.stream().anyMatch(known -> !known.owner().equals(hold.owner()))) {
            throw new InvalidInputException(ErrorCode.FORBIDDEN, "import " + hold.name() + " belongs to another user");
        }
        if (sameName.isEmpty()
                && knownHolds.stream().filter(PurgeHold::isActive).count() >= MAX_ACTIVE_HOLDS) {
            throw Fields.createMalformed(MAX_ACTIVE_HOLDS + " imports are unfinished; finish or cancel one first");
        }
    }

    private HoldReport createReport(ProtocolNode protocol) {
        NodeDiagnostics diagnostics = protocol.getDiagnostics();
        return new HoldReport(
                diagnostics.available(),
                diagnostics.timeMicros(),
                node.getConfig().protocol().maxClockAheadMicros(),
                diagnostics.frontier().getTimestamp(),
                protocol.getPurgeHolds().listHolds());
    }
}
