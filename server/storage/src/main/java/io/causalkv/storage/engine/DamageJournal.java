package io.causalkv.storage.engine;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.storage.io.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The losses that the node's log does not have yet. Each is durable here before the files change, so that a crash
 * cannot leave a store that lacks rows and looks intact. Thread-safe.
 */
final class DamageJournal {
    private final Path file;
    private LocatorRanges ranges = LocatorRanges.EMPTY;
    private boolean metadataLost;
    private long version;
    /** The part of {@link #ranges} that this process has added and not yet passed to its listener. */
    private volatile LocatorRanges unreportedRanges = LocatorRanges.EMPTY;

    DamageJournal(Path file) throws IOException {
        this.file = file;
        if (Files.exists(file)) {
            ByteBuf input = Unpooled.wrappedBuffer(Disk.readFileOrEmpty(file));
            boolean intact = input.readableBytes() > Integer.BYTES && input.readInt() == computeChecksum(input);
            metadataLost = !intact || input.readBoolean();
            ranges = intact ? LocatorRanges.readRanges(input) : LocatorRanges.FULL;
        }
    }

    synchronized LocatorRanges getRanges() {
        return ranges;
    }

    /** Returns whether the stored {@link EngineMetadata} may be missing or outdated. */
    synchronized boolean isMetadataLost() {
        return metadataLost;
    }

    /** Returns a number that changes with each loss. */
    synchronized long getVersion() {
        return version;
    }

    synchronized void addLoss(LocatorRanges lostRanges, boolean includesMetadata) throws IOException {
        if (lostRanges.isEmpty() && !includesMetadata) {
            return;
        }
        ranges = ranges.uniteWith(lostRanges);
        unreportedRanges = unreportedRanges.uniteWith(lostRanges);
        metadataLost |= includesMetadata;
        version++;
        ByteBuf fields = Unpooled.buffer().writeBoolean(metadataLost);
        LocatorRanges.writeRanges(fields, ranges);
        Disk.replaceFile(
                file,
                ByteBufUtil.getBytes(
                        Unpooled.buffer().writeInt(computeChecksum(fields)).writeBytes(fields)));
    }

    /** Returns whether the files may lack the row of {@code engineKey} without the listener knowing. Never blocks. */
    boolean hasUnreportedLoss(byte[] engineKey) {
        LocatorRanges current = unreportedRanges;
        return !current.isEmpty() && current.contains(EngineKeys.Range.ROWS.readLocator(engineKey));
    }

    synchronized void markLossesReported() {
        unreportedRanges = LocatorRanges.EMPTY;
    }

    /** Forgets the losses, unless one has been added since {@code recordedVersion}. */
    synchronized void clearLosses(long recordedVersion) throws IOException {
        if (version == recordedVersion) {
            ranges = LocatorRanges.EMPTY;
            metadataLost = false;
            Files.deleteIfExists(file);
        }
    }

    private static int computeChecksum(ByteBuf bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.nioBuffer());
        return (int) checksum.getValue();
    }
}
