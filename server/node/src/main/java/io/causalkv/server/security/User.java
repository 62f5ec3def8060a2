package io.causalkv.server.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * An entry of the users file.
 *
 * @param passwordHashes more than one while a password is being replaced
 * @param rights by keyspace name or {@link Principal#ALL_KEYSPACES}
 */
public record User(String name, List<String> passwordHashes, Map<String, Right> rights) {
    /**
     * Returns the SHA-256 of {@code password} in hexadecimal. Passwords are generated with over 200 random bits, so a
     * slow hash would add no protection, and would let a flood of wrong passwords exhaust a node's processor.
     */
    static String hashPassword(String password) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(password.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform supports SHA-256", e);
        }
    }
}
