package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which keys enter and leave the cache. The simulator's ReadCacheTest checks that its answers are causal. */
class CacheAdmissionTest extends EngineFixture {
    private static final long SECOND_MICROS = 1_000_000;

    private long writeIntervalMicros = Long.MAX_VALUE;
    private int valueBytes = 10;
    private long expiry = Versioned.NO_EXPIRY;
    private boolean isHashExpiry;

    @BeforeEach
    void startRemoteEngine() {
        cluster.nodes.forEach(node ->
                node.interceptor = request -> request instanceof Request.Get get ? createReply(get) : null);
        restartEngine(EngineConfig.DEFAULT.withSite("s3"));
    }

    @ParameterizedTest
    @CsvSource({
        "s3, 10, 100, true",
        "s3, 4, 100, true",
        "s3, 2, 100, false",
        "s3, 100, 2, false",
        "s0, 100, 1000, false",
        "s0, 1000, 100, true",
        "s0, 1000, 20, false",
        "s0, 10000, 20, true"
    })
    void admitsByRateAndReadsPerWrite(String site, int readsPerSecond, int readsPerWrite, boolean expected) {
        restartEngine(EngineConfig.DEFAULT.withSite(site));
        writeIntervalMicros = SECOND_MICROS * readsPerWrite / readsPerSecond;

        readKeys(List.of(KEY), readsPerSecond, 8);

        assertThat(listRefreshedKeys().contains(KEY)).isEqualTo(expected);
        assertThat(isCached()).isEqualTo(expected);
    }

    @Test
    void readsACachedKeyFromAReplicaOnRequest() {
        cacheKey();
        var servedFromCache = new boolean[] {true};

        engine.getUncachedValue(
                session, KEY, Callback.of(result -> servedFromCache[0] = engine.wasServedFromCache(), failure -> {}));
        cluster.runFor(SECOND_MICROS);

        assertThat(servedFromCache[0]).isFalse();
    }

    @Test
    void stopsRefreshingAKeyThatIsNoLongerRead() {
        cacheKey();
        cluster.runFor(7 * SECOND_MICROS);
        cluster.received.clear();

        cluster.runFor(SECOND_MICROS);

        assertThat(listRefreshedKeys()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"FORBIDDEN, 200000", "REPLICA_BEHIND, 600001"})
    void stopsServingAKeyThatNodesRefuse(ErrorCode code, long delayMicros) {
        cacheKey();
        refuseEverywhere(code);

        cluster.runFor(delayMicros);

        assertThat(isCached()).isFalse();
    }

    @Test
    void keepsNoValueOutsideTheRegionsOfItsKeyspace() {
        cacheKey();
        cluster.map = cluster.map
                .createSuccessor(cluster.map.getShards())
                .withKeyspaces(List.of(new Keyspace("", 3, List.of()), new Keyspace("carts", 3, List.of("europe"))));

        engine.installMap(cluster.map);

        assertThat(isCached()).isFalse();
        readKeys(List.of(KEY), 10, 3);
        assertThat(isCached()).isFalse();
    }

    @Test
    void admitsNoKeyThatIsUnchangedOnlyBecauseItCannotBeWritten() {
        cluster.liveNodes = NodeSet.of(2, 3);
        cluster.runFor(SECOND_MICROS);

        readKeys(List.of(KEY), 10, 3);

        assertThat(listRefreshedKeys()).isEmpty();
    }

    @Test
    void evictsAKeyThatIsNoLongerReadMostly() {
        cacheKey();
        writeIntervalMicros = SECOND_MICROS / 4;

        readKeys(List.of(KEY), 10, 7);

        assertThat(isCached()).isFalse();
    }

    @Test
    void triesEarlyRefreshesBeforeItEvictsAKeyWhoseSessionsAreAhead() {
        cacheKey();
        var refreshCounts = new ArrayList<Long>();

        for (int second = 0; second < 10; second++) {
            cluster.received.clear();
            for (int index = 0; index < 10; index++) {
                var recent = new SessionState(Context.of(0, cluster.getClusterTime()), 0);
                engine.getValue(recent, KEY, new Outcome<>());
                cluster.runFor(SECOND_MICROS / 10);
            }
            writeIntervalMicros = SECOND_MICROS;
            refreshCounts.add(cluster.listRequests(Request.Get.class).stream()
                    .filter(get -> get.mode() == Request.ReadMode.CACHE_REFRESH)
                    .count());
        }

        assertThat(refreshCounts).anyMatch(count -> count > 20).endsWith(0L);
    }

    @Test
    void cachesNothingIfDisabled() {
        restartEngine(CONFIG.withSite("s3").withCacheMode(CacheMode.OFF));

        readKeys(List.of(KEY), 10, 3);

        assertThat(listRefreshedKeys()).isEmpty();
    }

    @Test
    void boundsItsMemory() {
        valueBytes = 32 << 10;

        readKeys(
                IntStream.range(0, 400)
                        .mapToObj(index -> Key.of("carts", "k" + index))
                        .toList(),
                10,
                2);

        assertThat(listRefreshedKeys()).hasSize(ReadCache.MAX_BYTES / (2 * valueBytes));
    }

    @Test
    void dropsAValueThatOutgrowsItsReservation() {
        cacheKey();
        valueBytes = 1 << 20;

        readKeys(List.of(KEY), 10, 3);

        assertThat(isCached()).isFalse();
    }

    @Test
    void givesEachCallerItsOwnArray() {
        cacheKey();

        Objects.requireNonNull(runGet().getResult().value())[0] = 1;

        assertThat(runGet().getResult().value()).containsOnly(0);
    }

    @Test
    void keepsTheContextOfASessionSmallIfAllItsReadsAreHits() {
        cacheKey();
        writeIntervalMicros = SECOND_MICROS;

        for (int second = 0; second < 30; second++) {
            readKeys(List.of(KEY), 20, 1);
            assertThat(session.getContext().getDotCount()).isLessThanOrEqualTo(8);
        }

        assertThat(isCached()).isTrue();
    }

    @Test
    void doesNotCountRefreshesAgainstTheOperationLimit() {
        restartEngine(EngineConfig.DEFAULT.withSite("s3").withMaxOperations(1));
        cacheKey();

        for (int index = 0; index < 20; index++) {
            assertThat(isCached()).isTrue();
            runPut().getResult();
        }
    }

    @Test
    void refreshesWithStableReadsOnlyWhileNoOtherSessionReads() {
        cacheKey();
        readStably(4);
        assertThat(getLastRefresh().stable()).isTrue();

        assertThat(isCached()).isFalse();
        readStably(1);

        assertThat(getLastRefresh().stable()).isFalse();
        assertThat(isCached()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesNoValueThatHasExpiredDuringASuspension(boolean isField) {
        isHashExpiry = isField;
        expiry = cluster.getClusterTime() + 10 * SECOND_MICROS;
        readKeys(List.of(KEY), 10, 2);
        assertThat(listRefreshedKeys()).contains(KEY);

        cluster.timeStepMicros = 20 * SECOND_MICROS;

        Outcome<ReadResult> read = cluster.runOperation(callback -> engine.getValue(new SessionState(), KEY, callback));
        assertThat(read.getResult().isFound()).isFalse();
    }

    @Test
    void concurrentReadsOfAnExpiringValueShareTheirRefreshes() {
        expiry = cluster.getClusterTime() + 100 * SECOND_MICROS;
        readKeys(List.of(KEY), 10, 2);
        cluster.runFor(SECOND_MICROS);
        int earlierCount = cluster.listRequests(Request.Get.class).size();
        List<Outcome<ReadResult>> reads =
                Stream.generate(Outcome<ReadResult>::new).limit(1000).toList();

        reads.forEach(read -> engine.getValue(new SessionState(), KEY, read));

        cluster.runFor(SECOND_MICROS);
        assertThat(reads).allMatch(read -> read.getResult().isFound());
        assertThat(cluster.listRequests(Request.Get.class)).hasSizeLessThan(earlierCount + 20);
    }

    private void readStably(int secondCount) {
        for (int index = 0; index < 20 * secondCount; index++) {
            engine.getValue(SessionState.createStable(Context.EMPTY, 0), KEY, new Outcome<>());
            cluster.runFor(SECOND_MICROS / 20);
        }
    }

    private Request.Get getLastRefresh() {
        return cluster.listRequests(Request.Get.class).stream()
                .filter(get -> get.mode() == Request.ReadMode.CACHE_REFRESH)
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    private Reply createReply(Request.Get get) {
        long writeCount = cluster.getClusterTime() / writeIntervalMicros;
        long position = 1 + writeCount * writeIntervalMicros;
        return new Reply.Value(
                get.id(),
                Context.EMPTY.addDot(new Dot(0, position, get.key().getLocator())),
                new Version(position - 1, writeCount),
                cluster.getClusterTime() < expiry ? new byte[valueBytes] : null,
                cluster.getClusterTime(),
                null,
                null,
                isHashExpiry ? Versioned.NO_EXPIRY : expiry,
                0,
                isHashExpiry);
    }

    private void cacheKey() {
        readKeys(List.of(KEY), 10, 2);
        assertThat(isCached()).isTrue();
    }

    private void readKeys(List<Key> keys, int readsPerSecond, int secondCount) {
        for (int index = 0; index < readsPerSecond * secondCount; index++) {
            keys.forEach(key -> engine.getValue(session, key, new Outcome<>()));
            cluster.runFor(SECOND_MICROS / readsPerSecond);
        }
    }

    private boolean isCached() {
        var outcome = new Outcome<ReadResult>();
        engine.getValue(new SessionState(), KEY, outcome);
        return outcome.isDone();
    }

    private List<Key> listRefreshedKeys() {
        return cluster.listRequests(Request.Get.class).stream()
                .filter(get -> get.mode() == Request.ReadMode.CACHE_REFRESH)
                .map(Request.Get::key)
                .distinct()
                .toList();
    }
}
