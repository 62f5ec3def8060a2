package io.causalkv.comparison;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.causalkv.cluster.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/** Lightweight transactions with Paxos v2. They commit at ANY, which saves a round trip. */
final class CassandraConditionalStore implements ConditionalStore {
    private final Settings settings;
    private final Path directory;
    private final ServerProcesses servers;
    private final CqlSession cql;
    private final PreparedStatement guardedUpdate;
    private final PreparedStatement compareAndSet;

    CassandraConditionalStore(Settings settings) throws IOException, InterruptedException {
        this.settings = settings;
        directory = settings.dataDirectory().resolve("cassandra");
        servers = new ServerProcesses(settings, directory);
        var cluster = new CassandraCluster(settings, 1);
        cluster.startServers(servers);
        cql = cluster.connectSession();
        new CassandraClient(cql).finishPreload();
        cql.execute("""
                CREATE TABLE comparison.counters (k text PRIMARY KEY, v bigint, closed boolean)
                WITH compaction = {'class': 'UnifiedCompactionStrategy'} AND compression = {'enabled': false}""");
        guardedUpdate = prepareUpdate("closed = null");
        compareAndSet = prepareUpdate("v = ?");
    }

    @Override
    public boolean writeUnlessClosed(String key, long value) {
        return cql.execute(guardedUpdate.bind(value, key)).wasApplied();
    }

    @Override
    public long incrementIfEqual(String key, long expected) {
        BoundStatement statement = compareAndSet.bind(expected + 1, key, expected);
        ResultSet result = cql.execute(expected == 0 ? statement.setToNull(2) : statement);
        if (result.wasApplied()) {
            return APPLIED;
        }
        Row row = Objects.requireNonNull(result.one());
        return row.getColumnDefinitions().contains("v") ? row.getLong("v") : 0;
    }

    @Override
    public Duration readCpuTime() throws IOException {
        return servers.readCpuTime();
    }

    @Override
    public void close() throws IOException {
        cql.close();
        servers.close();
        LogFiles.copyLogs(directory, settings.logDirectory().resolve("cassandra"));
        FileTrees.deleteTree(directory);
    }

    private PreparedStatement prepareUpdate(String condition) {
        return cql.prepare(
                SimpleStatement.newInstance("UPDATE comparison.counters SET v = ? WHERE k = ? IF " + condition)
                        .setSerialConsistencyLevel(ConsistencyLevel.SERIAL)
                        .setConsistencyLevel(ConsistencyLevel.ANY));
    }
}
