package io.causalkv.backup.file;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The digest of backups and of the inputs of imports. */
public final class Sha256 {
    private Sha256() {}

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    /** Returns the first 64 bits of the result. */
    public static long finishAsLong(MessageDigest digest) {
        return ByteBuffer.wrap(digest.digest()).getLong();
    }
}
