package io.causalkv.comparison;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prepared, token-aware statements that write at QUORUM and read at ONE, which gives no causal guarantee. */
final class CassandraClient implements PeerCluster.Client {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final CqlSession cql;
    private final PreparedStatement select;
    private final PreparedStatement insert;

    CassandraClient(CqlSession cql) {
        this.cql = cql;
        select = cql.prepare(SimpleStatement.newInstance("SELECT v FROM comparison.items WHERE k = ?")
                .setConsistencyLevel(ConsistencyLevel.ONE));
        insert = cql.prepare(SimpleStatement.newInstance("INSERT INTO comparison.items (k, v) VALUES (?, ?)")
                .setConsistencyLevel(ConsistencyLevel.QUORUM));
    }

    static CqlSession connectSession(List<InetSocketAddress> addresses) {
        return CqlSession.builder()
                .addContactPoints(addresses)
                .withLocalDatacenter("datacenter1")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, TIMEOUT)
                        .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, TIMEOUT)
                        .withDuration(DefaultDriverOption.CONTROL_CONNECTION_TIMEOUT, TIMEOUT)
                        .withDuration(DefaultDriverOption.CONTROL_CONNECTION_AGREEMENT_TIMEOUT, TIMEOUT)
                        .build())
                .build();
    }

    /** Creates the table, with the commit log off until {@link #finishPreload}. */
    static void createSchema(CqlSession cql) {
        cql.execute("""
                CREATE KEYSPACE comparison WITH durable_writes = false
                AND replication = {'class': 'SimpleStrategy', 'replication_factor': 3}""");
        cql.execute("""
                CREATE TABLE comparison.items (k text PRIMARY KEY, v blob)
                WITH compaction = {'class': 'UnifiedCompactionStrategy'} AND compression = {'enabled': false}
                AND speculative_retry = 'NONE'""");
    }

    @Override
    public void preloadRows(Map<String, byte[]> rows) {
        BatchStatementBuilder batch =
                BatchStatement.builder(BatchType.UNLOGGED).setConsistencyLevel(ConsistencyLevel.ALL);
        rows.forEach((key, value) -> batch.addStatement(insert.bind(key, ByteBuffer.wrap(value))));
        cql.execute(batch.build());
    }

    @Override
    public void finishPreload() throws IOException {
        cql.execute("ALTER KEYSPACE comparison WITH durable_writes = true");
        SimpleStatement query = SimpleStatement.newInstance(
                "SELECT durable_writes FROM system_schema.keyspaces WHERE keyspace_name = 'comparison'");
        long durableCount = cql.getMetadata().getNodes().values().stream()
                .map(node -> cql.execute(query.setNode(node)).one())
                .filter(row -> row != null && row.getBoolean(0))
                .count();
        if (durableCount != Settings.SITE_COUNT) {
            throw new IOException(
                    String.format(Locale.ROOT, "durable_writes is on at only %d Cassandra nodes", durableCount));
        }
    }

    @Override
    public PeerCluster.Session openSession() {
        return new PeerCluster.Session() {
            @Override
            public byte @Nullable [] getValue(String key) {
                Row row = cql.execute(select.bind(key)).one();
                return row == null ? null : ByteUtils.getArray(Objects.requireNonNull(row.getByteBuffer(0)));
            }

            @Override
            public void putValue(String key, byte[] value) {
                cql.execute(insert.bind(key, ByteBuffer.wrap(value)));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void close() {
        cql.close();
    }
}
