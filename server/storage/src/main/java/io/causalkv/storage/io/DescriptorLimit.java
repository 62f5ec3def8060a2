package io.causalkv.storage.io;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The number of files and sockets that this process may have open. */
public final class DescriptorLimit {
    /** Enough for a store of 30 TB. */
    private static final int MAX_OPEN_TABLES = 1 << 17;

    private DescriptorLimit() {}

    public static long readProcessLimit() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
    }

    /**
     * Returns how many table files the engine, and the batched reader again, may keep open. Together they take at most
     * a quarter of the process's limit.
     */
    public static int getMaxOpenTables() {
        return (int) Math.min(MAX_OPEN_TABLES, readProcessLimit() / 8);
    }
}
