package io.causalkv.server;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.protocol.host.SitePastMirror;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mirrors each site's past in a file beside the {@link FirstStartMarker}: a context and its CRC-32C. A file is
 * overwritten in place, with one sync. If that fails or is torn, the log still has the past.
 */
final class SitePastFiles implements SitePastMirror {
    private static final Logger LOGGER = LoggerFactory.getLogger(SitePastFiles.class);

    private final Path markerFile;
    private final Executor blockingExecutor;
    private final Executor nodeExecutor;
    private final List<Context> initialPasts;

    // Writes run one after another.
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean lastWriteFailed;

    /** Reads the files of the first {@code siteCount} sites. Blocks. */
    SitePastFiles(Path markerFile, int siteCount, Executor blockingExecutor, Executor nodeExecutor) {
        this.markerFile = markerFile;
        this.blockingExecutor = blockingExecutor;
        this.nodeExecutor = nodeExecutor;
        initialPasts = IntStream.range(0, siteCount)
                .mapToObj(siteId -> readPast(getFile(siteId)))
                .toList();
    }

    @Override
    public Context getPast(int siteId) {
        return siteId < initialPasts.size() ? initialPasts.get(siteId) : Context.EMPTY;
    }

    @Override
    public void savePast(int siteId, Context past, Runnable onSaved) {
        lastWrite = lastWrite.thenRunAsync(
                () -> {
                    writePast(getFile(siteId), past);
                    nodeExecutor.execute(onSaved);
                },
                blockingExecutor);
    }

    private Path getFile(int siteId) {
        return markerFile.resolveSibling(markerFile.getFileName() + "-site-" + siteId);
    }

    private void writePast(Path file, Context past) {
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
    }

    private static Context readPast(Path file) {
        if (Files.notExists(file)) {
            return Context.EMPTY;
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
            return Context.EMPTY;
        }
    }

    private static int computeChecksum(ByteBuf buffer, int length) {
        var checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(0, length));
        return (int) checksum.getValue();
    }
}
