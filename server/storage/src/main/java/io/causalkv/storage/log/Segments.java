package io.causalkv.storage.log;

import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.WriteListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;

/**
 * The segment files. Each is written in full before its first use and recycled afterwards, so that an append changes
 * no file system metadata. One thread at a time changes the set; any thread may query it.
 */
final class Segments {
    private static final Pattern FILE_NAME = Pattern.compile("[0-9]{16}\\.log");
    private static final int INDEX_DIGIT_COUNT = 16;
    private static final long HEADER_FRAME_NUMBER = 0;

    private final Path directory;
    private final long salt;
    private final BlockReader blockReader;
    /** The sizes in the headers of the segments whose names are durable. */
    private final NavigableMap<Long, Long> sizeByIndex = new ConcurrentSkipListMap<>();

    /** These are moved to {@link Disk#REMAINS_DIRECTORY} instead of reused. */
    private final Set<Long> damagedIndexes = ConcurrentHashMap.newKeySet();

    /** The segments below this are deleted instead of reused. */
    private long firstReusableIndex;

    Segments(Path directory, long salt, BlockReader blockReader) {
        this.blockReader = blockReader;
        this.directory = directory;
        this.salt = salt;
    }

    /** Finds the existing segments. One whose header is damaged should have at least {@code defaultBytes}. */
    void loadSegments(ByteBuffer window, long defaultBytes) throws IOException {
        Disk.syncDirectory(directory);
        for (long index : listFiles(directory).keySet()) {
            loadSegment(index, window, defaultBytes);
        }
    }

    /** Returns the segment files of {@code directory} by index. */
    static NavigableMap<Long, Path> listFiles(Path directory) throws IOException {
        var filesByIndex = new TreeMap<Long, Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                if (FILE_NAME.matcher(name).matches()) {
                    filesByIndex.put(Long.parseLong(name.substring(0, INDEX_DIGIT_COUNT)), file);
                }
            }
        }
        return filesByIndex;
    }

    /** Excludes the existing segments from {@code firstIndex} to {@code lastIndex}, inclusive, from reuse. */
    void markDamaged(long firstIndex, long lastIndex) {
        damagedIndexes.addAll(
                sizeByIndex.subMap(firstIndex, true, lastIndex, true).keySet());
    }

    Path getPath(long index) {
        String digits = Long.toString(index);
        return directory.resolve("0".repeat(INDEX_DIGIT_COUNT - digits.length()) + digits + ".log");
    }

    FrameReader openReader(long index, ByteBuffer window) throws IOException {
        return new FrameReader(getPath(index), salt, window, blockReader);
    }

    boolean hasSegment(long index) {
        return sizeByIndex.containsKey(index);
    }

    long getSize(long index) {
        return Objects.requireNonNull(sizeByIndex.get(index), () -> getPath(index) + " is missing");
    }

    /** Returns whether the segment exists and is not truncated. */
    boolean isWhole(long index) {
        return hasSegment(index) && getPath(index).toFile().length() >= getSize(index);
    }

    /** Replaces the damaged or missing segments from {@code firstIndex} on, which must hold no frame of the log. */
    void replaceUnusedSegments(long firstIndex, long byteCount, FrameWriter writer) throws IOException {
        long lastIndex = sizeByIndex.isEmpty() ? -1 : sizeByIndex.lastKey();
        for (long index = firstIndex; index <= lastIndex; index++) {
            if (damagedIndexes.contains(index) || !hasSegment(index)) {
                createSegment(index, byteCount, writer, WriteListener.NONE);
            }
        }
    }

    Iterable<Long> listIndexesFrom(long index) {
        return sizeByIndex.tailMap(index, true).keySet();
    }

    void createSegment(long index, long byteCount, FrameWriter writer, WriteListener listener) throws IOException {
        long size = byteCount + (-byteCount & (Frame.BLOCK_BYTES - 1));
        Path temporaryFile = Disk.getTemporaryPath(directory.resolve("segment"));
        Files.deleteIfExists(temporaryFile);
        try (FileChannel channel = FrameWriter.openUnsyncedFile(temporaryFile)) {
            writer.beginFrame().writeLong(size);
            writer.writeZeros(channel, writer.writeFrame(channel, 0, salt, HEADER_FRAME_NUMBER), size, listener);
            channel.force(true);
        }
        preserveIfDamaged(index);
        Disk.renameFile(temporaryFile, getPath(index));
        sizeByIndex.put(index, size);
        damagedIndexes.remove(index);
    }

    /** Renames the segments below {@code firstIndex} for reuse, and deletes those past {@code maxCount} in total. */
    void recycleSegments(long firstIndex, long maxCount, Disk disk) throws IOException {
        long nextIndex = sizeByIndex.lastKey() + 1;
        NavigableMap<Long, Long> renamed = new ConcurrentSkipListMap<>();
        for (var segment : sizeByIndex.headMap(firstIndex, false).entrySet()) {
            Path file = getPath(segment.getKey());
            preserveIfDamaged(segment.getKey());
            if (!damagedIndexes.remove(segment.getKey())
                    && segment.getKey() >= firstReusableIndex
                    && nextIndex - firstIndex < maxCount) {
                Path target = getPath(nextIndex);
                disk.performWrite(() -> Files.move(file, target));
                renamed.put(nextIndex++, segment.getValue());
            } else {
                disk.performWrite(() -> Files.delete(file));
            }
            sizeByIndex.remove(segment.getKey());
        }
        if (!renamed.isEmpty()) {
            Disk.syncDirectory(directory);
            sizeByIndex.putAll(renamed);
        }
    }

    long getLastIndex() {
        return sizeByIndex.lastKey();
    }

    boolean isDamaged(long index) {
        return damagedIndexes.contains(index);
    }

    /** Deletes the last segment, which must hold no frame of the log. */
    void deleteLastSegment() throws IOException {
        long index = getLastIndex();
        preserveIfDamaged(index);
        Files.delete(getPath(index));
        sizeByIndex.remove(index);
        damagedIndexes.remove(index);
    }

    /** Excludes all existing segments from reuse, and makes the deletion of the others durable. */
    void retireSegments() throws IOException {
        firstReusableIndex = getLastIndex() + 1;
        Disk.syncDirectory(directory);
    }

    private void preserveIfDamaged(long index) throws IOException {
        if (damagedIndexes.contains(index)) {
            Disk.preserveFile(getPath(index));
        }
    }

    private void loadSegment(long index, ByteBuffer window, long defaultBytes) throws IOException {
        try (FrameReader reader = openReader(index, window)) {
            FrameReader.ValidFrame header = reader.findFrame(0);
            long size = header == null
                    ? Math.max(reader.getFileSize(), defaultBytes)
                    : header.payload().readLong();
            sizeByIndex.put(index, size);
            if (header == null || reader.getFileSize() < size) {
                damagedIndexes.add(index);
            }
        }
    }
}
