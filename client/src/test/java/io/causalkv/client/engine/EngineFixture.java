package io.causalkv.client.engine;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.util.Objects;
import java.util.stream.IntStream;

/** An engine that is bound to site s0 of a {@link FakeCluster}, and one session. */
abstract class EngineFixture {
    static final Key KEY = Key.of("carts", "alice");
    static final byte[] VALUE = {1, 2, 3};
    /** Without the cache, every read of the one key reaches a node. */
    static final EngineConfig CONFIG = EngineConfig.DEFAULT.withSite("s0").withCacheMode(CacheMode.OFF);

    final FakeCluster cluster = new FakeCluster();
    final SessionState session = new SessionState();
    ClientEngine engine = cluster.startEngine(CONFIG);

    final void restartEngine(EngineConfig config) {
        engine.close();
        engine = cluster.startEngine(config);
    }

    final Outcome<ReadResult> runGet() {
        return cluster.runOperation(callback -> engine.getValue(session, KEY, callback));
    }

    final Outcome<Version> runPut() {
        return cluster.runOperation(callback -> engine.putValue(session, KEY, VALUE, callback));
    }

    final void refuseEverywhere(ErrorCode code) {
        IntStream.range(0, 4).forEach(nodeId -> cluster.refuseRequests(nodeId, code));
    }

    final String getBoundSite() {
        return Objects.requireNonNull(engine.getBoundSite()).name();
    }
}
