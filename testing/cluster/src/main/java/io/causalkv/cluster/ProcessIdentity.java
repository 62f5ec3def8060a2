package io.causalkv.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Identifies one process for all time, so that a pid that the kernel has reused is never signalled.
 *
 * @param startTicks the start time in clock ticks since the boot; unlike wall-clock time, it never changes
 */
record ProcessIdentity(int pid, String bootId, long startTicks) {
    /** /proc reports times in USER_HZ, which is 100 on all Linux architectures that have a JDK. */
    private static final long NANOS_PER_TICK = 10_000_000;

    /** Returns the identity of the process that has {@code pid} now. */
    static Optional<ProcessIdentity> findProcess(int pid) {
        return readStat(getProcDirectory(pid)).map(stat -> new ProcessIdentity(pid, readBootId(), stat.startTicks()));
    }

    /** Returns false once the process has released its files and ports, even if its parent has not reaped it. */
    boolean isAlive() {
        return readOwnStat()
                .filter(stat -> stat.threadCount() > 1 || (stat.state() != 'Z' && stat.state() != 'X'))
                .isPresent();
    }

    /** Returns whether no thread runs: SIGSTOP takes effect only when each thread next leaves the kernel. */
    boolean isSuspended() {
        try (Stream<Path> threads = Files.list(getProcDirectory(pid).resolve("task"))) {
            return threads.flatMap(thread -> readStat(thread).stream()).allMatch(stat -> stat.state() == 'T');
        } catch (IOException | UncheckedIOException processExited) {
            return false;
        }
    }

    /** Returns user and system time, or 0 if the process no longer exists. */
    long readCpuNanos() {
        return readOwnStat().map(stat -> stat.cpuTicks() * NANOS_PER_TICK).orElse(0L);
    }

    private Optional<Stat> readOwnStat() {
        return readStat(getProcDirectory(pid))
                .filter(stat -> stat.startTicks() == startTicks && bootId.equals(readBootId()));
    }

    private static Path getProcDirectory(int pid) {
        return Path.of("/proc", Integer.toString(pid));
    }

    private static String readBootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<Stat> readStat(Path directory) {
        String line;
        try {
            line = Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException processExited) {
            return Optional.empty();
        }
        // The fields after the command name, which may contain spaces; see proc_pid_stat(5).
        List<String> fields = List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1));
        return Optional.of(new Stat(
                fields.get(0).charAt(0),
                Long.parseLong(fields.get(11)) + Long.parseLong(fields.get(12)),
                Integer.parseInt(fields.get(17)),
                Long.parseLong(fields.get(19))));
    }

    private record Stat(char state, long cpuTicks, int threadCount, long startTicks) {}
}
