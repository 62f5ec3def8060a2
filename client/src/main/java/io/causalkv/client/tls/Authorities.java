package io.causalkv.client.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The certificates of the trusted authorities. */
public record Authorities(List<X509Certificate> certificates) {
    public static Authorities readFile(Path pemFile) throws IOException {
        return new Authorities(readCertificates(pemFile));
    }

    /** Returns the certificates in {@code pemFile}, of which there must be at least one. */
    public static List<X509Certificate> readCertificates(Path pemFile) throws IOException {
        if (!Files.isReadable(pemFile)) {
            throw new IOException("certificate file " + pemFile + " does not exist or is not readable");
        }
        try {
            List<X509Certificate> certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(Files.readAllBytes(pemFile)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (certificates.isEmpty()) {
                throw new IOException(pemFile + " holds no certificate");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new IOException(pemFile + " does not hold valid certificates in PEM: " + e.getMessage(), e);
        }
    }

    /**
     * Returns the authority through which the first certificate of {@code chain} is valid at {@code time}, or null if
     * there is none. The other certificates of the chain may serve as intermediates.
     */
    public @Nullable X509Certificate findIssuer(List<X509Certificate> chain, Instant time) {
        var target = new X509CertSelector();
        target.setCertificate(chain.get(0));
        try {
            var parameters = new PKIXBuilderParameters(
                    certificates.stream()
                            .map(certificate -> new TrustAnchor(certificate, null))
                            .collect(Collectors.toSet()),
                    target);
            parameters.setRevocationEnabled(false);
            parameters.setDate(Date.from(time));
            parameters.addCertStore(CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
            var result = (PKIXCertPathBuilderResult)
                    CertPathBuilder.getInstance("PKIX").build(parameters);
            return result.getTrustAnchor().getTrustedCert();
        } catch (CertPathBuilderException noPath) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform supports PKIX", e);
        }
    }
}
