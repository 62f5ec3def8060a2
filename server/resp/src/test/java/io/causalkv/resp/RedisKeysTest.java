package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisKeysTest {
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
        "carts/,carts/",
        "'',redis/"
    })
    void mapsAKeyToItsPartition(String redisKey, String expected) {
        assertThat(RedisKeys.toStringKey(redisKey.getBytes(StandardCharsets.UTF_8)))
                .hasToString(expected);
    }
}
