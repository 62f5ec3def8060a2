package io.causalkv.resp;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each user its own {@link LuaProcess}, so that a script which takes over its process gains no other user's data. Users
 * beyond the limit share one, because a start takes as long as hundreds of scripts. One thread may use it.
 */
final class LuaProcessPool {
    static final int MAX_USER_COUNT = 8;

    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final class Entry {
        private @Nullable LuaProcess process;
        private long lastUseNanos;

        LuaProcess getProcess() {
            if (process == null || !process.isAlive()) {
                process = LuaProcess.startProcess();
            }
            return process;
        }

        void closeProcess() {
            if (process != null) {
                process.close();
            }
        }
    }

    /** The least recently used is first. */
    private final LinkedHashMap<String, Entry> entriesByUser = new LinkedHashMap<>(16, 0.75f, true);

    private final Entry sharedEntry = new Entry();

    LuaProcess getProcess(String userName, long nowNanos) {
        if (!entriesByUser.containsKey(userName) && entriesByUser.size() == MAX_USER_COUNT) {
            if (nowNanos - entriesByUser.firstEntry().getValue().lastUseNanos < IDLE_NANOS) {
                return sharedEntry.getProcess();
            }
            entriesByUser.pollFirstEntry().getValue().closeProcess();
        }
        Entry entry = entriesByUser.computeIfAbsent(userName, _ -> new Entry());
        entry.lastUseNanos = nowNanos;
        return entry.getProcess();
    }
}
