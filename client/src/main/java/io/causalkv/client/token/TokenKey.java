package io.causalkv.client.token;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Locale;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A secret for signing tokens. Its id, which tokens carry, is derived from the secret. Thread-safe. */
public final class TokenKey {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int MIN_SECRET_BYTES = 16;

    private final SecretKeySpec secret;
    private final byte id;

    public TokenKey(byte[] secret) {
        if (secret.length < MIN_SECRET_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT, "token key has %d bytes; the minimum is %d", secret.length, MIN_SECRET_BYTES));
        }
        this.secret = new SecretKeySpec(secret, ALGORITHM);
        id = computeMac(this.secret, new byte[0], 0)[0];
    }

    public byte[] getSecret() {
        return secret.getEncoded();
    }

    /** Returns the key of one user, which reveals neither this key nor that of another user. */
    public TokenKey deriveKey(String userName) {
        // No token begins with this label, so no signature is the prefix of a derived secret.
        byte[] label = ("user:" + userName).getBytes(StandardCharsets.UTF_8);
        return new TokenKey(computeMac(secret, label, label.length));
    }

    /** Returns a hint for selecting the key. Two keys may have the same id. */
    byte getId() {
        return id;
    }

    byte[] computeSignature(byte[] bytes, int length) {
        return computeMac(secret, bytes, length);
    }

    private static byte[] computeMac(SecretKeySpec secret, byte[] bytes, int length) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(secret);
            mac.update(bytes, 0, length);
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform supports " + ALGORITHM, e);
        }
    }
}
