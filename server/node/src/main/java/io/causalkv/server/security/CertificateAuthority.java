package io.causalkv.server.security;

import io.causalkv.client.tls.Authorities;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.jcajce.JcaMiscPEMGenerator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** The authority of one cluster, which signs the certificates of its nodes and nothing else. Keys are ECDSA P-256. */
record CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);
    /** A node whose clock is wrong by a year must stay in the cluster. */
    private static final Duration BACKDATING = Duration.ofDays(400);

    private static final SecureRandom RANDOM = new SecureRandom();

    static CertificateAuthority createAuthority() throws IOException {
        KeyPair keys = generateKeyPair();
        var name = new X500Name("CN=causalkv authority " + Long.toHexString(RANDOM.nextLong()));
        X509v3CertificateBuilder builder = startCertificate(name, name, getPublicKey(keys), AUTHORITY_LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
    }

    /** Returns the authority, among those in {@code certificateFile}, whose key is in {@code privateKeyFile}. */
    static CertificateAuthority readFiles(Path certificateFile, Path privateKeyFile) throws IOException {
        for (X509Certificate certificate : Authorities.readCertificates(certificateFile)) {
            PrivateKey key = CertifiedKey.readMatchingKey(privateKeyFile, certificate.getPublicKey());
            if (key != null) {
                return new CertificateAuthority(certificate, key);
            }
        }
        throw new IOException("the key in " + privateKeyFile + " matches no certificate in " + certificateFile);
    }

    /** Returns a certificate that is valid for both ends of a connection, and for the names and addresses given. */
    X509Certificate issueCertificate(SubjectPublicKeyInfo publicKey, Collection<String> hosts, Duration lifetime)
            throws IOException {
        GeneralName[] names =
                hosts.stream().map(CertificateAuthority::parseHost).toArray(GeneralName[]::new);
        var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = startCertificate(
                        JcaX500NameUtil.getSubject(certificate), new X500Name("CN=causalkv node"), publicKey, lifetime)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(SubjectPublicKeyInfo.getInstance(
                                        certificate.getPublicKey().getEncoded())));
        return signCertificate(builder, privateKey);
    }

    static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this Java platform lacks the curve P-256", e);
        }
    }

    static SubjectPublicKeyInfo getPublicKey(KeyPair keys) {
        return SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    }

    static String formatPem(X509Certificate certificate) throws IOException {
        return formatPem(new JcaMiscPEMGenerator(certificate).generate());
    }

    static String formatPem(PrivateKey key) throws IOException {
        return formatPem(new PemObject("PRIVATE KEY", key.getEncoded()));
    }

    private static String formatPem(PemObject object) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }

    private static GeneralName parseHost(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!host.matches("(\\*\\.)?[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*\\.?")) {
            throw new IllegalArgumentException(
                    "host '%s' is neither a DNS name nor an IP address; TLS allows only letters, digits and '-' between the dots"
                            .formatted(host));
        }
        return new GeneralName(GeneralName.dNSName, host.replaceFirst("\\.$", ""));
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name issuer, X500Name subject, SubjectPublicKeyInfo publicKey, Duration lifetime) throws IOException {
        Instant now = Instant.now();
        return new X509v3CertificateBuilder(
                        issuer,
                        new BigInteger(128, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(lifetime)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey signer)
            throws IOException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
        } catch (OperatorCreationException | CertificateException e) {
            throw new IOException("the authority's key cannot sign with ECDSA", e);
        }
    }
}
