package io.causalkv.server.hoststate;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is written into a file, and later proves that the file is no restored copy. A copy has another inode or change
 * time, which no program can set. A restored block device needs another mount, and a restored machine another boot.
 * journal/host-state.md has the limits.
 *
 * @param fileId a hash of the boot, the mount, the inode and the path, or 0 if one is unknown
 * @param timeMicros the wall clock just before the write
 */
record WriteStamp(long fileId, long timeMicros) {
    static final WriteStamp NONE = new WriteStamp(0, 0);

    private static final Logger LOGGER = LoggerFactory.getLogger(WriteStamp.class);
    /** These cannot be rolled back while they are mounted, and have a new directory in sysfs for each mount. */
    private static final List<String> FILE_SYSTEM_TYPES = List.of("ext4", "xfs");
    /** The kernel's coarse clock lags by up to 10 ms. */
    private static final long MAX_TIME_ERROR_MICROS = 20_000;

    static WriteStamp createStamp(long fileId) {
        return new WriteStamp(fileId, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    /** Blocks. */
    static long readFileId(Path file) {
        try {
            long device = (Long) Files.getAttribute(file, "unix:dev");
            String deviceNumbers = ((device >>> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >>> 12) & 0xFFF00));
            Path deviceName = Files.readSymbolicLink(Path.of("/sys/dev/block", deviceNumbers))
                    .getFileName();
            for (String type : FILE_SYSTEM_TYPES) {
                Path mount = Path.of("/sys/fs", type).resolve(deviceName);
                if (Files.exists(mount)) {
                    String identity = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                            + Files.getAttribute(mount, "unix:ino") + " " + Files.getAttribute(file, "unix:ino")
                            + file.toRealPath();
                    return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8))
                            .getLeastSignificantBits();
                }
            }
        } catch (IOException e) {
            LOGGER.debug("event=file_id_unavailable file={}", file, e);
        }
        return NONE.fileId;
    }

    /** Makes the stamps that {@code file} has now invalid. Blocks. */
    static void invalidateStamps(Path file) throws IOException {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(1)));
    }

    /** Returns whether the write with this stamp is the last that any process has made at the path {@code file}. Blocks. */
    boolean isLastWriteOf(Path file) throws IOException {
        if (fileId == NONE.fileId
                || fileId != readFileId(file)
                || !Files.isWritable(file)
                || Math.abs(readChangeTime(file).to(TimeUnit.MICROSECONDS) - timeMicros) > MAX_TIME_ERROR_MICROS) {
            return false;
        }
        // A rename sets only the change time. Another directory may have had the path meanwhile.
        for (Path path = file.toRealPath(); path != null && isOnSameDevice(path, file); path = path.getParent()) {
            FileTime changeTime = readChangeTime(path);
            if (changeTime.to(TimeUnit.MICROSECONDS) >= timeMicros - MAX_TIME_ERROR_MICROS
                    && !changeTime.equals(Files.getLastModifiedTime(path))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isOnSameDevice(Path first, Path second) throws IOException {
        return Files.getAttribute(first, "unix:dev").equals(Files.getAttribute(second, "unix:dev"));
    }

    private static FileTime readChangeTime(Path path) throws IOException {
        return (FileTime) Files.getAttribute(path, "unix:ctime");
    }
}
