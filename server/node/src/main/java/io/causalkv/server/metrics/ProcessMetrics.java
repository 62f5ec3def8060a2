package io.causalkv.server.metrics;

import io.causalkv.server.logging.AsyncLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** The resource usage of this process. Reading it blocks. */
public final class ProcessMetrics {
    private ProcessMetrics() {}

    public static long readCpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }

    public static void exportValues(Map<String, Long> target) {
        Runtime runtime = Runtime.getRuntime();
        target.put("process_heap_bytes", runtime.totalMemory() - runtime.freeMemory());
        target.put(
                "process_gc_millis_total",
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum());
        target.put("log_lines_dropped_total", AsyncLog.getDroppedLineCount());
        exportKernelValue(target, "process_resident_bytes", "status", "VmRSS:", 1024);
        exportKernelValue(target, "process_disk_read_bytes_total", "io", "read_bytes:", 1);
        exportKernelValue(target, "process_disk_written_bytes_total", "io", "write_bytes:", 1);
    }

    /** Exports a field of a file of /proc/self, on systems that have it. */
    private static void exportKernelValue(
            Map<String, Long> target, String name, String fileName, String field, long unitBytes) {
        Path file = Path.of("/proc/self", fileName);
        if (!Files.isReadable(file)) {
            return;
        }
        try {
            for (String line : Files.readAllLines(file)) {
                if (line.startsWith(field)) {
                    target.put(name, unitBytes * Long.parseLong(line.replaceAll("\\D", "")));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
