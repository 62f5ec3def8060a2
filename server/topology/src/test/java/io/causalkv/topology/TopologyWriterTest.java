package io.causalkv.topology;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TopologyWriterTest {
    @Test
    void preservesTheDefaultTopology() {
        assertRoundTrip(TopologyReader.readDefault());
    }

    @Test
    void preservesAmbiguousNamesFractionsAndRestrictions() {
        assertRoundTrip(TopologyReader.parseText("t", """
                sites: {'null': {region: 'true'}, '007': {region: 'true', weight: 3},
                        '1e3': {region: 'true', allowed_write_round_trip_ms: 0.5}}
                keyspaces: {'Null': {regions: ['true']}}
                default_keyspace: {allow_unlisted: true}
                round_trip_ms: {'null': {'007': 0.125, '1e3': 100}, '007': {'1e3': 0}}
                """));
    }

    private static void assertRoundTrip(Topology expected) {
        Topology actual = TopologyReader.parseText("exported", TopologyWriter.formatTopology(expected));

        assertThat(actual.sites()).isEqualTo(expected.sites());
        assertThat(actual.keyspaces()).isEqualTo(expected.keyspaces());
    }
}
