package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A known issue: journal/bugs/slow_rounds_refuse_multi_get.md. */
class SnapshotRoundLimitTest {
    private static final int READER_SITE_ID = 5;

    /** From the reader's site to each site. All exceed the second by which a node delays settling for repeated gets. */
    private static final List<Integer> ROUND_TRIP_MICROS =
            List.of(1_100_000, 2_000_000, 2_000_000, 1_500_000, 2_000_000, 0);

    private static final long TIMEOUT_MICROS = 30 * SECOND;
    private static final List<Key> KEYS = List.of(
            ScriptedCluster.getKeys(0).getFirst(), ScriptedCluster.getKeys(1).getFirst());

    /** With a fix, the multi-get succeeds. */
    @Test
    void isExpectedToFailToReadHotKeysIfEachRoundTakesOverASecond() {
        ClusterMap map = createMap();
        var cluster = ScriptedCluster.startCluster(map, ProtocolConfig.DEFAULT);
        // The distant node would delay the frontier.
        cluster.getNode(READER_SITE_ID).killNode();
        ScriptedCluster.Session reader = cluster.openSession(new SimulatedClient(
                cluster.getCluster(),
                map.getSites().get(READER_SITE_ID),
                EngineConfig.DEFAULT.withTimeoutMicros(TIMEOUT_MICROS).withRebindEnabled(false)));
        cluster.runFor(10 * SECOND);
        assertThat(reader.getValues(KEYS)).hasSameSizeAs(KEYS);
        writeKeysAlternately(cluster.openSession(1), 0);
        cluster.runFor(5 * SECOND);
        var outcomes = new ArrayList<Object>();

        reader.checked.getValues(KEYS, Callback.of(outcomes::add, outcomes::add));

        cluster.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_MICROS);
        assertThat(outcomes.getFirst()).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.SNAPSHOT_CONTENDED);
            assertThat(failure.message()).contains("8 rounds");
        });
    }

    private static void writeKeysAlternately(ScriptedCluster.Session writer, int writeCount) {
        writer.checked.putValue(
                KEYS.get(writeCount % KEYS.size()),
                0,
                Callback.of(
                        _ -> writeKeysAlternately(writer, writeCount + 1),
                        failure -> assertThat(failure).isNull()));
    }

    private static ClusterMap createMap() {
        ClusterMap map = ScriptedCluster.MAP;
        var sites = new ArrayList<Site>();
        for (Site site : map.getSites()) {
            var roundTrips = new ArrayList<>(site.id() == READER_SITE_ID ? ROUND_TRIP_MICROS : site.roundTripMicros());
            roundTrips.set(READER_SITE_ID, ROUND_TRIP_MICROS.get(site.id()));
            sites.add(new Site(site.id(), site.name(), site.region(), List.of(), roundTrips));
        }
        return MapGenerator.assembleMap(
                new Topology("distant", sites, map.getKeyspaces()), map.getNodes(), map.getShards());
    }
}
