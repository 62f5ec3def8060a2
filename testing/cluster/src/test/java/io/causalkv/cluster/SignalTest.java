package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class SignalTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private Process process;
    private ProcessIdentity identity;

    @BeforeEach
    void startProcess() throws IOException {
        process = new ProcessBuilder("sleep", "600").start();
        identity = ProcessIdentity.findProcess((int) process.pid()).orElseThrow();
    }

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void suspendsResumesAndKills() throws IOException {
        Signal.STOP.sendTo(List.of(identity));
        assertThat(Polling.waitUntil(identity::isSuspended, TIMEOUT)).isTrue();

        Signal.CONTINUE.sendTo(List.of(identity));
        assertThat(identity.isSuspended()).isFalse();

        Signal.KILL.sendTo(List.of(identity));
        assertThat(Polling.waitUntil(() -> !identity.isAlive(), TIMEOUT)).isTrue();
    }

    @Test
    void doesNotSignalAnotherProcessWithTheRecordedPid() throws Exception {
        var earlierProcess = new ProcessIdentity(identity.pid(), identity.bootId(), identity.startTicks() - 1);
        var earlierBoot = new ProcessIdentity(identity.pid(), "another boot", identity.startTicks());

        Signal.KILL.sendTo(List.of(earlierProcess, earlierBoot));
        Signal.TERMINATE.sendTo(List.of(identity));

        assertThat(process.waitFor()).as("exit status after SIGTERM").isEqualTo(128 + 15);
    }
}
