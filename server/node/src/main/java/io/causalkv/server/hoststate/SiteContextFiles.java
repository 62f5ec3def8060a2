package io.causalkv.server.hoststate;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.protocol.host.SiteContextMirror;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mirrors each site's past in a file beside the {@link FirstStartMarker}: a context and its CRC-32C. A file is
 * overwritten in place, with one sync. One that cannot be written is deleted, and a torn one counts as missing.
 */
public final class SiteContextFiles implements SiteContextMirror {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteContextFiles.class);
    private static final long RETRY_DELAY_SECONDS = 1;

    private final Path markerFile;
    private final Executor blockingExecutor;
    private final Executor nodeExecutor;
    /** The contents of the files. Only the node's thread uses it. */
    private final Map<Integer, Context> pastsBySiteId = new HashMap<>();

    // Writes run one after another.
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean lastWriteFailed;

    /** Reads the files of the first {@code siteCount} sites. Blocks. */
    public SiteContextFiles(Path markerFile, int siteCount, Executor blockingExecutor, Executor nodeExecutor) {
        this.markerFile = markerFile;
        this.blockingExecutor = blockingExecutor;
        this.nodeExecutor = nodeExecutor;
        for (int siteId = 0; siteId < siteCount; siteId++) {
            pastsBySiteId.compute(siteId, (id, _) -> readPast(getFile(id)));
        }
    }

    @Override
    public @Nullable Context findPast(int siteId) {
        return pastsBySiteId.get(siteId);
    }

    @Override
    public void savePast(int siteId, Context past, Runnable onSaved) {
        var finished = new CompletableFuture<Boolean>();
        lastWrite = lastWrite
                .thenRun(() -> replaceFile(getFile(siteId), past, finished))
                .thenCompose(_ -> finished)
                .thenAccept(written -> nodeExecutor.execute(() -> {
                    pastsBySiteId.compute(siteId, (_, _) -> written ? past : null);
                    onSaved.run();
                }));
    }

    /** Completes {@code finished}, with whether the file has {@code past}, once it no longer has an older one. */
    private void replaceFile(Path file, Context past, CompletableFuture<Boolean> finished) {
        blockingExecutor.execute(() -> {
            boolean written = writePast(file, past);
            if (written || deleteFile(file)) {
                finished.complete(written);
            } else {
                CompletableFuture.delayedExecutor(RETRY_DELAY_SECONDS, TimeUnit.SECONDS, nodeExecutor)
                        .execute(() -> replaceFile(file, past, finished));
            }
        });
    }

    private Path getFile(int siteId) {
        return markerFile.resolveSibling(markerFile.getFileName() + "-site-" + siteId);
    }

    private boolean writePast(Path file, Context past) {
        ByteBuf output = Unpooled.buffer();
        ContextCodec.writeContext(output, past);
        output.writeInt(computeChecksum(output, output.writerIndex()));
        try {
            boolean isNew = Files.notExists(file);
            Files.write(file, ByteBufUtil.getBytes(output), StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
            if (isNew) {
                FirstStartMarker.syncDirectory(file.resolveSibling("."));
            }
            lastWriteFailed = false;
        } catch (IOException e) {
            if (!lastWriteFailed) {
                LOGGER.warn("event=site_past_not_mirrored file={} cause=\"{}\"", file, e.toString());
            }
            lastWriteFailed = true;
        }
        return !lastWriteFailed;
    }

    private static boolean deleteFile(Path file) {
        try {
            if (Files.exists(file)) {
                Files.delete(file);
                FirstStartMarker.syncDirectory(file.resolveSibling("."));
            }
            return true;
        } catch (IOException e) {
            LOGGER.error(
                    "event=site_past_not_deleted file={} cause=\"{}\" detail=\"the node confirms no Redis"
                            + " command of the site's session until it can write or delete the file\"",
                    file,
                    e.toString());
            return false;
        }
    }

    private static @Nullable Context readPast(Path file) {
        if (Files.notExists(file)) {
            return null;
        }
        try {
            ByteBuf input = Unpooled.wrappedBuffer(Files.readAllBytes(file));
            Context past = ContextCodec.readContext(input);
            if (computeChecksum(input, input.readerIndex()) != input.readInt()) {
                throw new IOException("the checksum does not match");
            }
            return past;
        } catch (IOException | InvalidInputException | IndexOutOfBoundsException e) {
            LOGGER.warn("event=site_past_unreadable file={} cause=\"{}\"", file, e.toString());
            return null;
        }
    }

    private static int computeChecksum(ByteBuf buffer, int length) {
        var checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(0, length));
        return (int) checksum.getValue();
    }
}
