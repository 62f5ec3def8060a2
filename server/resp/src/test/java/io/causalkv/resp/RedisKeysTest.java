package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisKeysTest {
    @BeforeEach
    void bindMap() {
        Topology topology = TopologyReader.parseText("test", "sites: {eu1: , eu.west: , '4': }");
        RedisKeys.bindMap(Placement.createMap(topology, 1, 1, AddressAllocator.NONE));
    }

    @ParameterizedTest
    @CsvSource({
        "carts@eu1/alice,carts@eu1/alice",
        "listings/42/photos,listings/42%2Fphotos",
        "user:42,redis/user:42",
        "redis/x,redis/redis%2Fx",
        "redis@eu1/x,redis@eu1/x",
        "/x,redis/%2Fx",
        "a@b,redis/a%40b",
        "a@/x,redis/a%40%2Fx",
        "a b/x,redis/a%20b%2Fx",
        "alice@example.com/profile,redis/alice%40example.com%2Fprofile",
        "logo@2x/dark.png,redis/logo%402x%2Fdark.png",
        "carts@eu.west/alice,carts@eu.west/alice",
        "carts@4/alice,carts@4/alice",
        "carts@eu-later/alice,carts@eu-later/alice",
        "carts/,carts/",
        "'',redis/"
    })
    void mapsAKeyToItsPartition(String redisKey, String expected) {
        assertThat(RedisKeys.toStringKey(redisKey.getBytes(StandardCharsets.UTF_8)))
                .hasToString(expected);
    }
}
