package io.causalkv.server.security;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The current users, with one {@link Principal} for each of their passwords. Thread-safe. */
final class UserRegistry {
    private record Login(String userName, String passwordHash) {}

    private volatile Map<Login, Principal> principals = Map.of();

    /** The time of the lookup depends only on the password's hash, which reveals nothing about the password. */
    Principal authenticate(String userName, String password) {
        Principal principal = principals.get(new Login(userName, User.hashPassword(password)));
        if (principal == null) {
            throw new InvalidInputException(
                    ErrorCode.UNAUTHENTICATED,
                    userName.isEmpty() ? "this node requires a user and a password" : "wrong user or password");
        }
        return principal;
    }

    synchronized void replaceUsers(List<User> users) {
        var removed = new HashMap<>(principals);
        var current = new HashMap<Login, Principal>();
        for (User user : users) {
            for (String passwordHash : user.passwordHashes()) {
                Principal principal = current.computeIfAbsent(new Login(user.name(), passwordHash), login -> {
                    Principal existing = removed.remove(login);
                    return existing == null ? new Principal(user.name(), user.rights()) : existing;
                });
                principal.setRights(user.rights());
            }
        }
        principals = current;
        removed.values().forEach(Principal::revoke);
    }
}
