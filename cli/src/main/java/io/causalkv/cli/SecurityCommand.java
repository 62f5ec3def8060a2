package io.causalkv.cli;

import io.causalkv.server.security.Right;
import io.causalkv.server.security.SecurityStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that generate and change a cluster's secrets. They print the names of files, never a secret. */
@Command(name = "security", description = "Generate and change certificates, users and token-signing keys.")
final class SecurityCommand {
    /** The options of every subcommand. */
    static final class StoreOptions {
        @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's secrets.")
        Path directory;

        @Mixin
        OutputOptions output;

        int reportChange(Path changedFile) {
            output.printResult(
                    Map.of("changed_file", changedFile.toString()),
                    () -> "Copy %s to every node. Nodes load it without a restart.".formatted(changedFile));
            return ExitStatus.SUCCESS;
        }

        int reportAuthorities(SecurityStore store, String nextSentence) {
            String authorityFile = store.getNodeFiles().getAuthorityFile().toString();
            output.printResult(
                    Map.of("changed_file", authorityFile),
                    () -> "Copy " + authorityFile + " to every node and client. " + nextSentence);
            return ExitStatus.SUCCESS;
        }

        int reportPassword(SecurityStore store, String user) {
            Path usersFile = store.getNodeFiles().getUsersFile();
            Path passwordFile = store.getPasswordFile(user);
            output.printResult(
                    Map.of("changed_file", usersFile.toString(), "password_file", passwordFile.toString()),
                    () -> "The password is in %s. Copy %s to every node.".formatted(passwordFile, usersFile));
            return ExitStatus.SUCCESS;
        }
    }

    /** The contents of a node certificate. */
    static final class CertificateOptions {
        @Option(
                names = "--host",
                paramLabel = "NAME",
                split = ",",
                description = "The names or addresses of the nodes, such as *.kv.example.com. Loopback is included.")
        List<String> hosts = List.of();

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "The certificate's lifetime. Default: ${DEFAULT-VALUE}.")
        long dayCount = SecurityStore.DEFAULT_CERTIFICATE_LIFETIME.toDays();

        Duration getLifetime() {
            if (dayCount < 1 || dayCount > 3650) {
                throw new IllegalArgumentException(
                        String.format(Locale.ROOT, "--days=%d is outside [1, 3650]", dayCount));
            }
            return Duration.ofDays(dayCount);
        }
    }

    record CreatedFiles(String securityDirectory, String caFile, String user, String passwordFile) {}

    @Command(name = "init", description = "Generate an authority, a node certificate, token keys and an admin user.")
    int createStore(@Mixin StoreOptions options, @Mixin CertificateOptions certificate) throws IOException {
        var store = SecurityStore.create(options.directory, certificate.hosts, certificate.getLifetime());
        var files = new CreatedFiles(
                store.getNodeFiles().directory().toString(),
                store.getNodeFiles().getAuthorityFile().toString(),
                SecurityStore.ADMIN_USER,
                store.getPasswordFile(SecurityStore.ADMIN_USER).toString());
        options.output.printResult(
                files, () -> """
                Copy %s to every node, and name it as security_directory.
                Clients connect with: --ca %s --user %s --password-file %s
                """.formatted(files.securityDirectory, files.caFile, files.user, files.passwordFile));
        return ExitStatus.SUCCESS;
    }

    @Command(name = "set-user", description = "Create a user with a generated password, or replace a user's rights.")
    int setUser(
            @Mixin StoreOptions options,
            @Parameters(paramLabel = "USER", description = "The user's name.") String user,
            @Option(
                            names = "--right",
                            required = true,
                            paramLabel = "KEYSPACE=RIGHT",
                            description = "read, write or admin. The keyspace * stands for all. Repeatable.")
                    Map<String, Right> rights)
            throws IOException {
        var store = SecurityStore.open(options.directory);
        store.setUser(user, rights);
        return options.reportPassword(store, user);
    }

    @Command(name = "rotate-password", description = "Generate a new password for a user.")
    int rotatePassword(
            @Mixin StoreOptions options,
            @Parameters(paramLabel = "USER", description = "The user's name.") String user,
            @Option(names = "--keep-previous", description = "Accept the previous password until the next rotation.")
                    boolean keepPrevious)
            throws IOException {
        var store = SecurityStore.open(options.directory);
        store.rotatePassword(user, keepPrevious);
        return options.reportPassword(store, user);
    }

    @Command(name = "remove-user", description = "Remove a user. Open connections lose their rights too.")
    int removeUser(
            @Mixin StoreOptions options, @Parameters(paramLabel = "USER", description = "The user's name.") String user)
            throws IOException {
        var store = SecurityStore.open(options.directory);
        store.removeUser(user);
        return options.reportChange(store.getNodeFiles().getUsersFile());
    }

    @Command(name = "rotate-token-key", description = "Sign exported tokens with the next key.")
    int rotateTokenKey(
            @Mixin StoreOptions options,
            @Option(
                            names = "--retain",
                            paramLabel = "N",
                            defaultValue = "4",
                            description = "The earlier keys whose tokens stay valid. Default: ${DEFAULT-VALUE}.")
                    int retainedCount)
            throws IOException {
        if (retainedCount < 0) {
            throw new IllegalArgumentException(String.format(Locale.ROOT, "--retain=%d is negative", retainedCount));
        }
        var store = SecurityStore.open(options.directory);
        store.rotateTokenKeys(retainedCount);
        return options.reportChange(store.getNodeFiles().getTokenKeysFile());
    }

    @Command(name = "renew-certificate", description = "Replace the node key and certificate. List all hosts again.")
    int renewCertificate(@Mixin StoreOptions options, @Mixin CertificateOptions certificate) throws IOException {
        var store = SecurityStore.open(options.directory);
        store.renewCertificate(certificate.hosts, certificate.getLifetime());
        String certificateFile = store.getNodeFiles().getCertificateFile().toString();
        String keyFile = store.getNodeFiles().getPrivateKeyFile().toString();
        options.output.printResult(
                Map.of("changed_file", certificateFile, "key_file", keyFile),
                () -> "Copy " + certificateFile + " and " + keyFile
                        + " to every node. Nodes load them without a restart.");
        return ExitStatus.SUCCESS;
    }

    @Command(name = "add-authority", description = "Trust a new authority, which signs the next renew-certificate.")
    int addAuthority(@Mixin StoreOptions options) throws IOException {
        var store = SecurityStore.open(options.directory);
        store.addAuthority();
        return options.reportAuthorities(store, "Then run 'security renew-certificate'.");
    }

    @Command(
            name = "remove-old-authorities",
            description = "Trust only the newest authority, which revokes the certificates of all others.")
    int removeOldAuthorities(@Mixin StoreOptions options) throws IOException {
        var store = SecurityStore.open(options.directory);
        store.removeOldAuthorities();
        return options.reportAuthorities(store, "They close the connections of older certificates.");
    }
}
