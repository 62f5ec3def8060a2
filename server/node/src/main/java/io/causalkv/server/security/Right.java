package io.causalkv.server.security;

/** A user's level of access to a keyspace. Each level includes those before it. */
public enum Right {
    READ,
    WRITE,
    /** On one keyspace, inspects its replicas. On all keyspaces, runs every administrative command. */
    ADMIN;

    boolean includes(Right other) {
        return compareTo(other) >= 0;
    }
}
