package io.causalkv.server.security;

import io.causalkv.client.tls.Authorities;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.jspecify.annotations.Nullable;

/** A private key, and its certificate followed by any intermediate certificates. */
record CertifiedKey(PrivateKey privateKey, List<X509Certificate> chain) {
    private static final Pattern PEM_KEY =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END PRIVATE KEY-----");

    /** Reads both files, and fails unless the key is that of the first certificate. */
    static CertifiedKey readFiles(Path certificateFile, Path keyFile) throws IOException {
        List<X509Certificate> chain = Authorities.readCertificates(certificateFile);
        PrivateKey privateKey = readMatchingKey(keyFile, chain.getFirst().getPublicKey());
        if (privateKey == null) {
            throw new IOException(
                    "the private key in " + keyFile + " does not match the certificate in " + certificateFile);
        }
        return new CertifiedKey(privateKey, chain);
    }

    /** Returns the key in {@code keyFile} if it is the counterpart of {@code publicKey}, and otherwise null. */
    static @Nullable PrivateKey readMatchingKey(Path keyFile, PublicKey publicKey) throws IOException {
        if (!Files.isReadable(keyFile)) {
            throw new IOException("the certificate's key file " + keyFile + " does not exist or is not readable");
        }
        byte[] encoded = readPkcs8(keyFile);
        try {
            PrivateKey privateKey =
                    KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(encoded));
            return isKeyPair(privateKey, publicKey) ? privateKey : null;
        } catch (InvalidKeySpecException otherAlgorithmOrCorrupt) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IOException(
                    "cannot use the key in " + keyFile + " (" + e.getMessage()
                            + "); use RSA, P-256, P-384, P-521 or Ed25519",
                    e);
        }
    }

    /** BoringSSL, as Netty configures it, neither makes nor verifies other signatures. */
    boolean isSupportedByBoringSsl() {
        return privateKey instanceof ECPrivateKey key
                ? key.getParams().getCurve().getField().getFieldSize() <= 384
                : privateKey.getAlgorithm().equals("RSA");
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return "CertifiedKey[" + chain.getFirst().getSubjectX500Principal() + "]";
    }

    /** Also converts PKCS #1 and SEC 1. The usual format avoids Bouncy Castle, whose loading would slow each start. */
    private static byte[] readPkcs8(Path keyFile) throws IOException {
        String text = Files.readString(keyFile, StandardCharsets.ISO_8859_1);
        String message =
                keyFile + " does not hold a certificate's private key as unencrypted PKCS #8, PKCS #1 or SEC 1 in PEM";
        try {
            Matcher pem = PEM_KEY.matcher(text);
            if (pem.find()) {
                return Base64.getMimeDecoder().decode(pem.group(1));
            }
            var parser = new PEMParser(new StringReader(text));
            for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
                if (object instanceof PEMKeyPair pair) {
                    return pair.getPrivateKeyInfo().getEncoded();
                }
            }
        } catch (IOException | RuntimeException e) {
            throw new IOException(message, e);
        }
        throw new IOException(message);
    }

    private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) throws GeneralSecurityException {
        Signature algorithm = Signature.getInstance(
                switch (publicKey.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> publicKey.getAlgorithm();
                });
        algorithm.initSign(privateKey);
        algorithm.update(publicKey.getEncoded());
        byte[] signature = algorithm.sign();
        algorithm.initVerify(publicKey);
        algorithm.update(publicKey.getEncoded());
        try {
            return algorithm.verify(signature);
        } catch (SignatureException otherKeySize) {
            return false;
        }
    }
}
