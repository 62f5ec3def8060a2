package io.causalkv.server.security;

import io.causalkv.client.tls.Authorities;
import io.causalkv.core.Limits;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.LockFile;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;

/**
 * The operator's directory of all secrets of a cluster, which only its owner can read. The subdirectory {@code node} is
 * copied to the nodes; the authority's key and the passwords stay here. Concurrent changes, by any processes, take turns.
 */
public record SecurityStore(Path directory) {
    public static final String ADMIN_USER = "admin";
    public static final Duration DEFAULT_CERTIFICATE_LIFETIME = Duration.ofDays(825);

    private static final int SECRET_BYTES = 27;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Generates an authority, a node certificate for {@code hosts} and loopback, token keys and the admin user. */
    public static SecurityStore create(Path directory, Collection<String> hosts, Duration certificateLifetime)
            throws IOException {
        var store = new SecurityStore(directory);
        SecurityFiles files = store.getNodeFiles();
        createPrivateDirectory(directory);
        store.runLocked(() -> {
            if (Files.exists(store.getAuthorityKeyFile()) || Files.exists(files.directory())) {
                throw new IllegalArgumentException(directory + " already contains a cluster's secrets");
            }
            var authority = CertificateAuthority.createAuthority();
            store.writeNodeIdentity(authority, hosts, certificateLifetime);
            writeSecret(files.getAuthorityFile(), CertificateAuthority.formatPem(authority.certificate()));
            writeSecret(store.getAuthorityKeyFile(), CertificateAuthority.formatPem(authority.privateKey()));
            store.writeTokenKeys(List.of(generateSecret(), generateSecret()));
            store.writeUsers(List.of(new User(
                    ADMIN_USER,
                    List.of(store.generatePassword(ADMIN_USER)),
                    Map.of(Principal.ALL_KEYSPACES, Right.ADMIN))));
        });
        return store;
    }

    /** Returns the store in {@code directory}, which {@link #create} must have filled. */
    public static SecurityStore open(Path directory) {
        var store = new SecurityStore(directory);
        if (!store.exists()) {
            throw new IllegalArgumentException(directory + " contains no secrets; create them with 'security init'");
        }
        return store;
    }

    public boolean exists() {
        return Files.exists(getNodeFiles().getUsersFile());
    }

    /** Returns the files that each node needs in its {@code security_directory}. */
    public SecurityFiles getNodeFiles() {
        return new SecurityFiles(directory.resolve("node"));
    }

    public Path getPasswordFile(String userName) {
        if (!userName.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw new IllegalArgumentException(
                    "user name '%s' must have 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or digit"
                            .formatted(userName));
        }
        return directory.resolve("passwords").resolve(userName + ".txt");
    }

    public ClientCredentials readCredentials(String userName) throws IOException {
        return new ClientCredentials(
                SslContextBuilder.forClient()
                        .trustManager(getNodeFiles().getAuthorityFile().toFile())
                        .build(),
                userName,
                Files.readString(getPasswordFile(userName)).strip());
    }

    /** Replaces a user's rights. A new user gets a password in {@link #getPasswordFile}. */
    public void setUser(String userName, Map<String, Right> rights) throws IOException {
        for (String keyspace : rights.keySet()) {
            if (keyspace.isEmpty() || keyspace.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_NAME_BYTES) {
                throw new IllegalArgumentException("'%s' is not the name of a keyspace".formatted(keyspace));
            }
        }
        runLocked(() -> {
            Map<String, User> users = readUsers();
            User existing = users.get(userName);
            List<String> hashes = existing == null ? List.of(generatePassword(userName)) : existing.passwordHashes();
            users.put(userName, new User(userName, hashes, rights));
            writeUsers(users.values());
        });
    }

    /** Gives a user a new password. With {@code keepPrevious}, the one before it stays valid until the next call. */
    public void rotatePassword(String userName, boolean keepPrevious) throws IOException {
        runLocked(() -> {
            Map<String, User> users = readUsers();
            User user = getUser(users, userName);
            var hashes = new ArrayList<>(List.of(generatePassword(userName)));
            user.passwordHashes().stream().limit(keepPrevious ? 1 : 0).forEach(hashes::add);
            users.put(userName, new User(userName, hashes, user.rights()));
            writeUsers(users.values());
        });
    }

    public void removeUser(String userName) throws IOException {
        runLocked(() -> {
            Map<String, User> users = readUsers();
            users.remove(getUser(users, userName).name());
            writeUsers(users.values());
            Files.deleteIfExists(getPasswordFile(userName));
        });
    }

    /**
     * Starts to sign with the second key, which every node already accepts, so nodes may get the new file in any order.
     * A new key becomes the second, and the {@code retainedCount} most recent signing keys still verify.
     */
    public void rotateTokenKeys(int retainedCount) throws IOException {
        runLocked(() -> {
            var previous = new ArrayList<>(getNodeFiles().readTokenKeyLines());
            var keys = new ArrayList<>(
                    List.of(previous.size() > 1 ? previous.remove(1) : generateSecret(), generateSecret()));
            previous.stream().limit(retainedCount).forEach(keys::add);
            writeTokenKeys(keys);
        });
    }

    /** Replaces the node's key, and its certificate with one for {@code hosts} and loopback. */
    public void renewCertificate(Collection<String> hosts, Duration lifetime) throws IOException {
        runLocked(() -> writeNodeIdentity(readSigningAuthority(), hosts, lifetime));
    }

    /** Generates the authority that signs from now on, and adds it to the trusted ones. */
    public void addAuthority() throws IOException {
        runLocked(() -> {
            var authority = CertificateAuthority.createAuthority();
            Path authorityFile = getNodeFiles().getAuthorityFile();
            // In this order, an interruption leaves a key that matches one of the certificates.
            writeSecret(
                    authorityFile,
                    CertificateAuthority.formatPem(authority.certificate()) + Files.readString(authorityFile));
            writeSecret(getAuthorityKeyFile(), CertificateAuthority.formatPem(authority.privateKey()));
        });
    }

    /** Removes all authorities but the signing one, which revokes every certificate that they have signed. */
    public void removeOldAuthorities() throws IOException {
        runLocked(() -> {
            SecurityFiles files = getNodeFiles();
            X509Certificate signing = readSigningAuthority().certificate();
            List<X509Certificate> chain = Authorities.readCertificates(files.getCertificateFile());
            if (new Authorities(List.of(signing)).findIssuer(chain, Instant.now()) == null) {
                throw new IllegalArgumentException("the certificate in " + files.getCertificateFile()
                        + " has expired or is from an old authority; run 'security renew-certificate' first");
            }
            writeSecret(files.getAuthorityFile(), CertificateAuthority.formatPem(signing));
        });
    }

    private void runLocked(LockFile.Action change) throws IOException {
        LockFile.runLocked(directory, "security.lock", change);
    }

    private Path getAuthorityKeyFile() {
        return directory.resolve("ca-key.pem");
    }

    private CertificateAuthority readSigningAuthority() throws IOException {
        return CertificateAuthority.readFiles(getNodeFiles().getAuthorityFile(), getAuthorityKeyFile());
    }

    private void writeNodeIdentity(CertificateAuthority authority, Collection<String> hosts, Duration lifetime)
            throws IOException {
        var names = new LinkedHashSet<>(hosts);
        names.addAll(List.of("localhost", "127.0.0.1", "::1"));
        KeyPair keys = CertificateAuthority.generateKeyPair();
        X509Certificate certificate =
                authority.issueCertificate(CertificateAuthority.getPublicKey(keys), names, lifetime);
        writeSecret(getNodeFiles().getPrivateKeyFile(), CertificateAuthority.formatPem(keys.getPrivate()));
        writeSecret(getNodeFiles().getCertificateFile(), CertificateAuthority.formatPem(certificate));
    }

    private Map<String, User> readUsers() {
        var users = new TreeMap<String, User>();
        getNodeFiles().readUsers().forEach(user -> users.put(user.name(), user));
        return users;
    }

    private static User getUser(Map<String, User> users, String userName) {
        User user = users.get(userName);
        if (user == null) {
            throw new IllegalArgumentException("there is no user '%s'; users: %s".formatted(userName, users.keySet()));
        }
        return user;
    }

    private void writeUsers(Collection<User> users) throws IOException {
        var entries = new TreeMap<String, Object>();
        for (User user : users) {
            var rights = new TreeMap<String, String>();
            user.rights()
                    .forEach((keyspace, right) ->
                            rights.put(keyspace, right.name().toLowerCase(Locale.ROOT)));
            entries.put(user.name(), new TreeMap<>(Map.of("password_sha256", user.passwordHashes(), "rights", rights)));
        }
        String text = new Dump(DumpSettings.builder().build()).dumpToString(Map.of("users", entries));
        writeSecret(getNodeFiles().getUsersFile(), text);
    }

    private void writeTokenKeys(List<String> keys) throws IOException {
        writeSecret(getNodeFiles().getTokenKeysFile(), String.join("\n", keys) + "\n");
    }

    /** Writes a new password to the user's file, and returns its hash. */
    private String generatePassword(String userName) throws IOException {
        String password = generateSecret();
        writeSecret(getPasswordFile(userName), password + "\n");
        return User.hashPassword(password);
    }

    /** Returns text that is safe in URLs and, since it starts with a letter, as a command's argument. */
    private static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        secret[0] &= 0x7F;
        return Base64.getUrlEncoder().encodeToString(secret);
    }

    /** Replaces {@code file} atomically. A temporary file is readable only by its owner from the start. */
    private static void writeSecret(Path file, String text) throws IOException {
        Path parent = createPrivateDirectory(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Path temporaryFile = Files.createTempFile(parent, "secret", ".tmp");
        Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Disk.renameFile(temporaryFile, file);
    }

    private static Path createPrivateDirectory(Path directory) throws IOException {
        return Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
}
