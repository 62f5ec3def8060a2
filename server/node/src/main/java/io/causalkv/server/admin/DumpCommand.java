package io.causalkv.server.admin;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.VersionStore;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Lists the keys of a node with their versions and value checksums, one {@link DumpPage} per request. */
public final class DumpCommand implements AdminCommand {
    public static final String NAME = DumpRequest.COMMAND;

    private static final int MAX_OPEN_SCANS = 16;
    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private record IdleScan(ReplicaScan scan, Future<?> expiry) {}

    private final ProtocolNode protocol;
    private final VersionStore store;
    private final EventLoop loop;
    private final Executor blockingExecutor;
    private final Map<Long, IdleScan> idleScans = new HashMap<>();
    private int openScanCount;

    public DumpCommand(ProtocolNode protocol, VersionStore store, EventLoop loop, Executor blockingExecutor) {
        this.protocol = protocol;
        this.store = store;
        this.loop = loop;
        this.blockingExecutor = blockingExecutor;
    }

    @Override
    public CompletableFuture<byte[]> execute(byte[] payload) {
        DumpRequest request = DumpRequest.fromBytes(payload);
        return readPage(request.cursorId() == 0 ? openScan(request) : resumeScan(request.cursorId()));
    }

    /** Returns the first page of a scan that is already open. This command serves the others. */
    CompletableFuture<byte[]> adoptScan(ReplicaScan scan) {
        openScanCount++;
        return readPage(scan);
    }

    private CompletableFuture<byte[]> readPage(ReplicaScan scan) {
        return scan.readPage()
                .thenApplyAsync(
                        entries -> new DumpPage(entries.isEmpty() ? closeScan(scan) : suspendScan(scan), entries), loop)
                .thenApplyAsync(DumpPage::toBytes, blockingExecutor);
    }

    private ReplicaScan openScan(DumpRequest request) {
        if (openScanCount >= MAX_OPEN_SCANS) {
            throw new InvalidInputException(ErrorCode.OVERLOADED, MAX_OPEN_SCANS + " dumps are already open");
        }
        openScanCount++;
        return new ReplicaScan(
                protocol.listUnsettled(),
                protocol.getDiagnostics().frontier().getTimestamp(),
                locators -> store.openCursor(locators, request.sincePosition()),
                request.getLocators(),
                blockingExecutor);
    }

    private ReplicaScan resumeScan(long cursorId) {
        IdleScan idle = idleScans.remove(cursorId);
        if (idle == null) {
            throw Fields.createMalformed(String.format(
                    Locale.ROOT,
                    "cursorId=%d is unknown or was idle for more than %d s",
                    cursorId,
                    IDLE_TIMEOUT_SECONDS));
        }
        idle.expiry.cancel(false);
        return idle.scan;
    }

    /** Returns the cursor id that resumes the scan. */
    private long suspendScan(ReplicaScan scan) {
        long cursorId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        Future<?> expiry = loop.schedule(() -> closeScan(resumeScan(cursorId)), IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        idleScans.put(cursorId, new IdleScan(scan, expiry));
        return cursorId;
    }

    /** Returns the cursor id of a last page. */
    private long closeScan(ReplicaScan scan) {
        openScanCount--;
        scan.close();
        return 0;
    }
}
