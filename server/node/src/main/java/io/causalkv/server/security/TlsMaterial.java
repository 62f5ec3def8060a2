package io.causalkv.server.security;

import io.causalkv.client.tls.Authorities;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** A node's key and certificate and the authorities that it trusts, checked to work together. Immutable. */
public final class TlsMaterial {
    /** The object identifiers of the extended key usages serverAuth and clientAuth. */
    private static final List<String> REQUIRED_USAGES = List.of("1.3.6.1.5.5.7.3.1", "1.3.6.1.5.5.7.3.2");

    private final CertifiedKey identity;
    private final Authorities authorities;
    private final Instant expiry;

    /**
     * Combines the parts; {@code files} supplies the names for messages.
     *
     * @throws IOException if a node that trusts {@code authorities} would reject {@code identity} at {@code now}
     */
    TlsMaterial(CertifiedKey identity, Authorities authorities, SecurityFiles files, Instant now) throws IOException {
        for (X509Certificate certificate : identity.chain()) {
            checkValidity(certificate, files.getCertificateFile(), now);
        }
        checkUsages(identity.chain().getFirst(), files.getCertificateFile());
        X509Certificate issuer = authorities.findIssuer(identity.chain(), now);
        if (issuer == null) {
            throw new IOException("no authority in " + files.getAuthorityFile() + " has signed the certificate in "
                    + files.getCertificateFile() + ", whose issuer is '"
                    + identity.chain().getLast().getIssuerX500Principal() + "'");
        }
        checkValidity(issuer, files.getAuthorityFile(), now);
        this.identity = identity;
        this.authorities = authorities;
        expiry = Stream.concat(identity.chain().stream(), Stream.of(issuer))
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Returns a manager that presents the node's certificate, for a library with its own TLS stack. */
    public KeyManager createKeyManager() throws IOException {
        try {
            KeyStore store = createEmptyStore();
            store.setKeyEntry(
                    "node", identity.privateKey(), new char[0], identity.chain().toArray(X509Certificate[]::new));
            var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, new char[0]);
            return factory.getKeyManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use the node's certificate: " + e.getMessage(), e);
        }
    }

    /** Returns a manager that accepts the certificates of nodes, for a library with its own TLS stack. */
    public TrustManager createTrustManager() throws IOException {
        try {
            KeyStore store = createEmptyStore();
            for (X509Certificate certificate : authorities.certificates()) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use the authorities' certificates: " + e.getMessage(), e);
        }
    }

    CertifiedKey getIdentity() {
        return identity;
    }

    Authorities getAuthorities() {
        return authorities;
    }

    /** Returns when the first of the node's certificate, its intermediates and its authority expires. */
    Instant getExpiry() {
        return expiry;
    }

    private static KeyStore createEmptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        return store;
    }

    private static void checkValidity(X509Certificate certificate, Path file, Instant now) throws IOException {
        Instant start = certificate.getNotBefore().toInstant();
        Instant end = certificate.getNotAfter().toInstant();
        if (now.isBefore(start) || now.isAfter(end)) {
            throw new IOException("the certificate '" + certificate.getSubjectX500Principal() + "' in " + file
                    + (now.isAfter(end) ? " expired at " + end : " is not valid before " + start)
                    + "; this machine's date is " + LocalDate.ofInstant(now, ZoneOffset.UTC));
        }
    }

    private static void checkUsages(X509Certificate certificate, Path file) throws IOException {
        try {
            List<String> usages = certificate.getExtendedKeyUsage();
            if (usages != null && !usages.containsAll(REQUIRED_USAGES)) {
                throw new IOException(
                        "the certificate in " + file + " needs the extended key usages serverAuth and clientAuth");
            }
        } catch (CertificateParsingException e) {
            throw new IOException("the certificate in " + file + " has a malformed extended key usage", e);
        }
    }
}
