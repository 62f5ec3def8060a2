package io.causalkv.server.security;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Request;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated user or node. Its rights follow the users file, so open connections lose what is revoked. The checks
 * throw an {@link InvalidInputException} with the code FORBIDDEN or UNAUTHENTICATED. Thread-safe.
 */
public final class Principal {
    /** Stands for all keyspaces in a user's rights. */
    public static final String ALL_KEYSPACES = "*";

    /** A node, or any client of a node that runs without security. */
    public static final Principal UNRESTRICTED = new Principal("node", Map.of(ALL_KEYSPACES, Right.ADMIN));

    private record Rights(
            Map<String, Right> byKeyspace, @Nullable Right onAllKeyspaces) {}

    private final String name;
    private volatile @Nullable Rights rights;

    Principal(String name, Map<String, Right> rightsByKeyspace) {
        this.name = name;
        setRights(rightsByKeyspace);
    }

    /** Checks a native request. Administrative commands check their own rights. */
    public void checkRequest(Request request) {
        switch (request) {
            case Request.Get get -> checkRight(get.key(), Right.READ);
            case Request.Write write -> checkRight(write.key(), Right.WRITE);
            case Request.Scan scan -> checkRight(scan.range().start(), Right.READ);
            case Request.ShardRead read -> checkRight(read.key(), Right.READ);
            case Request.Transact transact ->
                checkRight(transact.key(), transact.transaction().isReadOnly() ? Right.READ : Right.WRITE);
            case Request.Compact _ -> checkAnyRight();
            case Request.Hello _, Request.Ping _, Request.FetchMap _, Request.Admin _ -> checkNotRevoked();
        }
    }

    public void checkRight(Key key, Right required) {
        if (!includes(getRights().onAllKeyspaces, required) && !hasRight(key.getKeyspace(), required)) {
            throw createForbidden(required, "keyspace '" + key.getKeyspace() + "'");
        }
    }

    public boolean hasRight(String keyspace, Right required) {
        Rights current = getRights();
        return includes(current.onAllKeyspaces, required) || includes(current.byKeyspace.get(keyspace), required);
    }

    public boolean isClusterAdmin() {
        return includes(getRights().onAllKeyspaces, Right.ADMIN);
    }

    public void checkClusterAdmin() {
        if (!isClusterAdmin()) {
            throw createForbidden(Right.ADMIN, "all keyspaces");
        }
    }

    /** Requires {@code userName} with the write right on some keyspace, or else the admin right on all keyspaces. */
    public void checkWriterOrAdmin(String userName) {
        if (!name.equals(userName)) {
            checkClusterAdmin();
        } else if (getRights().byKeyspace.values().stream().noneMatch(right -> right.includes(Right.WRITE))) {
            throw createForbidden(Right.WRITE, "every keyspace");
        }
    }

    /** Requires a right on at least one keyspace, without which a user has no use for a session. */
    public void checkAnyRight() {
        if (getRights().byKeyspace.isEmpty()) {
            throw createForbidden(Right.READ, "every keyspace");
        }
    }

    public void checkNotRevoked() {
        getRights();
    }

    public String getName() {
        return name;
    }

    boolean writesAllKeyspaces() {
        Rights current = rights;
        return current != null && includes(current.onAllKeyspaces, Right.WRITE);
    }

    /** Returns whether a user with {@code otherRights} may write to a keyspace that this one may read. */
    boolean canReadWritesOf(Map<String, Right> otherRights) {
        Rights current = getRights();
        return otherRights.entrySet().stream()
                .filter(entry -> entry.getValue().includes(Right.WRITE))
                .map(Map.Entry::getKey)
                .anyMatch(keyspace -> keyspace.equals(ALL_KEYSPACES)
                        || current.onAllKeyspaces != null
                        || current.byKeyspace.containsKey(keyspace));
    }

    void setRights(Map<String, Right> rightsByKeyspace) {
        rights = new Rights(Map.copyOf(rightsByKeyspace), rightsByKeyspace.get(ALL_KEYSPACES));
    }

    void revoke() {
        rights = null;
    }

    private Rights getRights() {
        Rights current = rights;
        if (current == null) {
            throw new InvalidInputException(
                    ErrorCode.UNAUTHENTICATED, "the password of user '%s' has been revoked".formatted(name));
        }
        return current;
    }

    private static boolean includes(@Nullable Right granted, Right required) {
        return granted != null && granted.includes(required);
    }

    private InvalidInputException createForbidden(Right required, String scope) {
        return new InvalidInputException(
                ErrorCode.FORBIDDEN,
                "user '%s' lacks the %s right on %s"
                        .formatted(name, required.name().toLowerCase(Locale.ROOT), scope));
    }
}
