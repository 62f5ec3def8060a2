package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import io.causalkv.core.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Expected to fail. See journal/bugs/delayed_first_reply_backdates_write.md. */
class FirstTimeSampleTest {
    private static final long REPLY_DELAY_MICROS = 1_500_000;

    /** An import's versions precede its start by this much. */
    private static final long MAX_CLOCK_ERROR_MICROS = 1_000_000;

    @Test
    void datesAWriteWithinTheClockErrorAfterADelayedFirstReply() {
        var cluster = new FakeCluster();
        cluster.nodes.get(0).extraDelayMicros = REPLY_DELAY_MICROS;
        ClientEngine engine = cluster.startEngine(EngineFixture.CONFIG.withSeeds(List.of(new Address("host", 1))));
        cluster.nodes.get(0).extraDelayMicros = 0;
        cluster.runFor(MAX_CLOCK_ERROR_MICROS);
        long callMicros = cluster.getClusterTime();

        Outcome<Version> outcome = cluster.runOperation(
                callback -> engine.putValue(new SessionState(), EngineFixture.KEY, EngineFixture.VALUE, callback));

        long backdatingMicros = callMicros - outcome.getResult().timestamp();
        assertThatThrownBy(() -> assertThat(backdatingMicros).isLessThan(MAX_CLOCK_ERROR_MICROS))
                .as("the bug is fixed: unwrap this assertion, and delete its known issue")
                .isInstanceOf(AssertionError.class);
    }
}
