package io.causalkv.comparison;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What differs between the peers: how to start three replicas, and how to read and write. */
interface PeerCluster {
    /** Installs the system, starts its servers and creates an empty table. */
    void startServers(ServerProcesses servers) throws IOException, InterruptedException;

    /** Connects a new client. A client does not outlive a suspension of the servers. */
    Client connectClient() throws IOException;

    /** Returns the number of sessions, each with one request in flight, at which the system is most efficient. */
    int getConcurrency();

    /** Thread-safe. Errors are unchecked exceptions. */
    interface Client extends AutoCloseable {
        /** Inserts rows before any measurement, with any durability. */
        void preloadRows(Map<String, byte[]> rows);

        /** Returns once writes are durable. */
        void finishPreload() throws IOException;

        Session openSession();

        @Override
        void close();
    }

    /** Used by one thread. A write returns after fsync at two of the three replicas. */
    interface Session extends AutoCloseable {
        byte @Nullable [] getValue(String key);

        void putValue(String key, byte[] value);

        @Override
        void close();
    }
}
