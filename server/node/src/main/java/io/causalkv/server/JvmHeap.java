package io.causalkv.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;

/** The heap and the collector that this JVM was started with. */
final class JvmHeap {
    static final String PARALLEL_COLLECTOR = "Parallel";

    private JvmHeap() {}

    /** Unlike {@link Runtime#maxMemory}, includes both survivor spaces. */
    static long readMaxBytes() {
        return Long.parseLong(readOption("MaxHeapSize"));
    }

    static String readCollectorName() {
        return Stream.of("Serial", PARALLEL_COLLECTOR, "G1", "Z")
                .filter(name -> Boolean.parseBoolean(readOption("Use" + name + "GC")))
                .findFirst()
                .orElse("other");
    }

    private static String readOption(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }
}
