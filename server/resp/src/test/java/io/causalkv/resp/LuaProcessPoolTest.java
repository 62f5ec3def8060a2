package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LuaProcessPoolTest {
    private final LuaProcessPool pool = new LuaProcessPool();

    @Test
    void replacesOnlyTheProcessOfAnIdleUser() {
        List<LuaProcess> first = getProcesses();
        var all = new HashSet<>(first);
        try {
            assertThat(all).hasSize(LuaProcessPool.MAX_USER_COUNT + 1);
            assertThat(getProcesses()).isEqualTo(first);

            assertThat(all.add(pool.getProcess("late", TimeUnit.MINUTES.toNanos(2))))
                    .isTrue();
            assertThat(first.getFirst().isAlive()).isFalse();
        } finally {
            all.forEach(LuaProcess::close);
        }
    }

    private List<LuaProcess> getProcesses() {
        return IntStream.range(0, 20)
                .mapToObj(index -> pool.getProcess("user" + index, 0))
                .toList();
    }
}
