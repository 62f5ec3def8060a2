package io.causalkv.storage.benchmark;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * What Linux has counted for this process so far.
 *
 * @param cpuNanos by thread name, without its number
 */
record ProcessCounters(Map<String, Long> cpuNanos, long readBytes, long writtenBytes, long residentBytes) {
    static ProcessCounters readCounters() throws IOException {
        var cpuNanos = new TreeMap<String, Long>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                try {
                    String name = Files.readString(thread.resolve("comm")).replaceAll("[-#0-9\\s]*$", "");
                    String schedule = Files.readString(thread.resolve("schedstat"));
                    cpuNanos.merge(name, Long.parseLong(schedule.substring(0, schedule.indexOf(' '))), Long::sum);
                } catch (NoSuchFileException e) {
                    // The thread has exited. Only compiler threads do.
                }
            }
        }
        return new ProcessCounters(
                cpuNanos,
                readField("io", "read_bytes:"),
                readField("io", "write_bytes:"),
                readField("status", "VmRSS:") << 10);
    }

    long getCpuNanosSince(ProcessCounters earlier, String threadName) {
        return cpuNanos.getOrDefault(threadName, 0L) - earlier.cpuNanos.getOrDefault(threadName, 0L);
    }

    private static long readField(String fileName, String field) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .findFirst()
                .orElseThrow();
    }
}
