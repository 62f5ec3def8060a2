package io.causalkv.client.tls;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** A password is sent only over TLS. No setting changes this, because a node without TLS asks for no password. */
public final class PasswordPolicy {
    private PasswordPolicy() {}

    /** Throws an {@link InvalidInputException} if there are credentials and {@code sslContext} is null. */
    public static void checkEncrypted(@Nullable SslContext sslContext, String user, String password) {
        if (sslContext == null && !(user.isEmpty() && password.isEmpty())) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    "the password of user '" + user + "' would be sent in cleartext; enable TLS with --ca FILE,"
                            + " or in Java with setTrustedCertificates");
        }
    }
}
