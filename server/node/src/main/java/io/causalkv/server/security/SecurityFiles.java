package io.causalkv.server.security;

import io.causalkv.client.tls.Authorities;
import io.causalkv.client.token.TokenKey;
import io.causalkv.topology.yaml.YamlMapping;
import io.causalkv.topology.yaml.YamlParser;
import io.causalkv.topology.yaml.YamlValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;

/** The files of a node's {@code security_directory}. */
public record SecurityFiles(Path directory) {
    /** The authorities' certificates. Whoever holds a certificate that one of them signed is trusted as a node. */
    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertificateFile() {
        return directory.resolve("node.pem");
    }

    /** The key of the node's certificate, in PKCS #8. */
    public Path getPrivateKeyFile() {
        return directory.resolve("node-key.pem");
    }

    public Path getUsersFile() {
        return directory.resolve("users.yaml");
    }

    /** One secret per line, in base64url. The first signs tokens, and all verify them. */
    public Path getTokenKeysFile() {
        return directory.resolve("token-keys.txt");
    }

    /** Reads the authorities, the certificate and its key, and fails unless they work together now. */
    public TlsMaterial readTlsMaterial() throws IOException {
        return new TlsMaterial(
                CertifiedKey.readFiles(getCertificateFile(), getPrivateKeyFile()),
                Authorities.readFile(getAuthorityFile()),
                this,
                Instant.now());
    }

    public List<User> readUsers() {
        return YamlParser.readFile(getUsersFile()).asMapping("users").getValue("users").asEntries().entrySet().stream()
                .map(entry -> parseUser(entry.getKey(), entry.getValue()))
                .toList();
    }

    public List<TokenKey> readTokenKeys() throws IOException {
        List<String> lines = readTokenKeyLines();
        try {
            return lines.stream()
                    .map(line -> new TokenKey(Base64.getUrlDecoder().decode(line)))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    getTokenKeysFile() + " has a line that is not a key of 16 or more bytes in base64url", e);
        }
    }

    List<String> readTokenKeyLines() throws IOException {
        List<String> lines = Files.readAllLines(getTokenKeysFile()).stream()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (lines.isEmpty()) {
            throw new IOException(getTokenKeysFile() + " has no key");
        }
        return lines;
    }

    private static User parseUser(String name, YamlValue value) {
        YamlMapping user = value.asMapping("password_sha256", "rights");
        var rights = new TreeMap<String, Right>();
        user.getValue("rights")
                .asEntries()
                .forEach((keyspace, right) -> rights.put(keyspace, right.asEnum(Right.class)));
        return new User(
                name,
                user.getValue("password_sha256").asList().stream()
                        .map(SecurityFiles::parseHash)
                        .toList(),
                rights);
    }

    private static String parseHash(YamlValue value) {
        if (!value.asString().matches("[0-9a-f]{64}")) {
            throw value.createError("expected 64 lower-case hexadecimal digits");
        }
        return value.asString();
    }
}
