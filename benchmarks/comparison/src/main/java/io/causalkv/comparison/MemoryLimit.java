package io.causalkv.comparison;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cgroup that limits the memory of one system's servers, their page cache included. */
final class MemoryLimit implements Closeable {
    private final @Nullable Path parent;
    private final long limitBytes;
    private @Nullable Path directory;

    /** With a null {@code parent}, nothing is limited. */
    MemoryLimit(@Nullable Path parent, long limitBytes) {
        this.parent = parent;
        this.limitBytes = limitBytes;
    }

    /** Returns this process's version 1 memory cgroup, whose own limit then applies to the servers too. */
    static Path findOwnCgroup() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
                .map(line -> line.split(":", 3))
                .filter(fields -> fields[1].equals("memory"))
                .map(fields -> Path.of("/sys/fs/cgroup/memory", fields[2]))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException(
                                "with cgroup v2, --cgroup-parent must name a writable cgroup that delegates the memory controller"));
    }

    /** Moves all servers into a new cgroup. The kernel does not move what they have allocated, so it is deducted. */
    void limitProcesses(List<Long> pids) throws IOException {
        if (parent == null) {
            return;
        }
        Path created = Files.createDirectory(
                parent.resolve("causalkv-comparison-" + ProcessHandle.current().pid()));
        directory = created;
        long remainingBytes = limitBytes;
        for (long pid : pids) {
            Files.writeString(created.resolve("cgroup.procs"), Long.toString(pid));
            remainingBytes -= readAnonymousBytes(pid);
        }
        boolean isVersion2 = Files.exists(created.resolve("memory.max"));
        Files.writeString(
                created.resolve(isVersion2 ? "memory.max" : "memory.limit_in_bytes"), Long.toString(remainingBytes));
    }

    /** States how many processes the kernel has killed at the limit. Their logs do not show it. */
    String describeKills() throws IOException {
        if (directory == null) {
            return "no memory limit is set";
        }
        Path events = directory.resolve("memory.events");
        return Files.readAllLines(Files.exists(events) ? events : directory.resolve("memory.oom_control")).stream()
                .filter(line -> line.startsWith("oom_kill "))
                .map(line -> "processes killed at the memory limit: " + line.replaceAll("\\D", ""))
                .findFirst()
                .orElse("the kernel does not count kills at the memory limit");
    }

    /** Removes the cgroup. Its processes must have exited. */
    @Override
    public void close() throws IOException {
        if (directory != null) {
            Files.deleteIfExists(directory);
        }
    }

    private static long readAnonymousBytes(long pid) throws IOException {
        return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                .filter(line -> line.startsWith("RssAnon:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }
}
