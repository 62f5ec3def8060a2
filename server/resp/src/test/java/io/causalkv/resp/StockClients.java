package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.NestedMultiOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;

/** Writes and reads through unmodified Java clients. */
final class StockClients {
    private enum Keyword implements ProtocolKeyword {
        SESSION;

        @Override
        public byte[] getBytes() {
            return name().getBytes(StandardCharsets.US_ASCII);
        }
    }

    private StockClients() {}

    static void verifyJedis(int port, JedisClientConfig config) {
        try (var jedis = new Jedis(new HostAndPort("localhost", port), config)) {
            String value = "v" + System.nanoTime();
            assertThat(jedis.set("carts/jedis", value)).isEqualTo("OK");
            assertThat(jedis.mget("carts/jedis", "carts/absent")).containsExactly(value, null);
            jedis.hset("carts/jedis-hash", Map.of("bicycle", value, "helmet", "2"));
            assertThat(jedis.hgetAll("carts/jedis-hash")).isEqualTo(Map.of("bicycle", value, "helmet", "2"));
            assertThat(jedis.del("carts/jedis", "carts/jedis-hash")).isEqualTo(2);
            assertThat(jedis.get("carts/jedis")).isNull();
        }
    }

    /** Sends SESSION RUN through Lettuce, and returns the token and the replies. */
    static List<Object> runInSession(RedisCommands<String, String> commands, String token, String... arguments) {
        return commands.dispatch(
                Keyword.SESSION,
                new NestedMultiOutput<>(StringCodec.UTF8),
                new CommandArgs<>(StringCodec.UTF8).add("RUN").add(token).addValues(arguments));
    }

    static void verifyLettuce(RedisURI uri, ClientOptions options) {
        try (RedisClient client = RedisClient.create(uri)) {
            client.setOptions(options);
            var commands = client.connect().sync();
            String value = "v" + System.nanoTime();
            assertThat(commands.set("carts/lettuce", value)).isEqualTo("OK");
            assertThat(commands.get("carts/lettuce")).isEqualTo(value);
            commands.hset("carts/lettuce-hash", Map.of("bicycle", value, "helmet", "2"));
            assertThat(commands.hgetall("carts/lettuce-hash")).isEqualTo(Map.of("bicycle", value, "helmet", "2"));
            assertThat(ScanIterator.hscan(commands, "carts/lettuce-hash", ScanArgs.Builder.limit(1)).stream()
                            .map(KeyValue::getKey))
                    .containsExactly("bicycle", "helmet");
        }
    }
}
