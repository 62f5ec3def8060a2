package io.causalkv.client.tls;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Explains TLS failures, whose own message is often only "General OpenSslEngine problem". */
public final class TlsErrors {
    private static final int MAX_CAUSE_COUNT = 16;

    /** The alerts with which the other side rejects a certificate, as the JDK and BoringSSL spell them. */
    private static final Pattern CERTIFICATE_ALERT =
            Pattern.compile("alert.*(certificate|unknown_ca)", Pattern.CASE_INSENSITIVE);

    /** Netty reports a socket that never connected as a failed handshake with this message. */
    private static final String NOT_CONNECTED_MESSAGE = "SslHandler removed before handshake completed";

    private TlsErrors() {}

    /** Returns the cause of {@code error} for an operator, or null if it is not a TLS failure. */
    public static @Nullable String describeError(Throwable error) {
        List<Throwable> causes = Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .toList();
        String detail = String.valueOf(causes.get(causes.size() - 1).getMessage());
        if (hasCause(causes, CertificateExpiredException.class)) {
            return "the other side's certificate has expired, or this machine's clock is ahead (" + detail + ")";
        } else if (hasCause(causes, CertificateNotYetValidException.class)) {
            return "the other side's certificate is not valid yet, or this machine's clock is behind (" + detail + ")";
        } else if (hasCause(causes, CertificateException.class)) {
            return "the other side's certificate is not trusted (" + detail + ")";
        } else if (hasCause(causes, NotSslRecordException.class)) {
            // The detail could quote the other side's bytes, and so a password.
            return "the other side does not use TLS, or is a node that is still starting";
        } else if (!hasCause(causes, SSLException.class) || detail.equals(NOT_CONNECTED_MESSAGE)) {
            return null;
        }
        return CERTIFICATE_ALERT.matcher(detail).find()
                ? "the other side rejected this side's certificate as expired or untrusted (" + detail + ")"
                : "TLS failed: " + detail;
    }

    private static boolean hasCause(List<Throwable> causes, Class<? extends Throwable> type) {
        return causes.stream().anyMatch(type::isInstance);
    }
}
