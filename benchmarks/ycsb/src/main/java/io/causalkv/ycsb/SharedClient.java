package io.causalkv.ycsb;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.Session;
import io.causalkv.core.Key;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Properties;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What all YCSB threads of a process share: the connections, and the tokens of recent inserts. Thread-safe. */
final class SharedClient {
    private static final int MAX_INSERT_TOKENS = 100_000;

    private static @Nullable SharedClient instance;
    private static int referenceCount;

    private final CausalKvClient client;
    private final SequencedMap<Key, String> insertTokens = new LinkedHashMap<>();

    private SharedClient(Properties properties) {
        String seeds = properties.getProperty("causalkv.seeds");
        if (seeds == null) {
            throw new IllegalArgumentException("the property causalkv.seeds is missing; expected HOST:PORT,...");
        }
        ClientBuilder builder = CausalKvClient.createBuilder()
                .setSeeds(seeds.split(","))
                .setSite(properties.getProperty("causalkv.site", ""))
                .setCredentials(
                        properties.getProperty("causalkv.user", ""), properties.getProperty("causalkv.password", ""));
        String certificates = properties.getProperty("causalkv.trusted_certificates");
        if (certificates != null) {
            builder.setTrustedCertificates(Path.of(certificates));
        }
        client = builder.connect();
    }

    static synchronized SharedClient acquireClient(Properties properties) {
        if (instance == null) {
            instance = new SharedClient(properties);
        }
        referenceCount++;
        return instance;
    }

    static synchronized void releaseClient() {
        if (instance != null && --referenceCount == 0) {
            instance.client.close();
            instance = null;
        }
    }

    Session openSession() {
        return client.openSession();
    }

    synchronized void publishInsert(Key record, String token) {
        insertTokens.putLast(record, token);
        if (insertTokens.size() > MAX_INSERT_TOKENS) {
            insertTokens.pollFirstEntry();
        }
    }

    synchronized @Nullable String findInsertToken(Key record) {
        return insertTokens.get(record);
    }
}
