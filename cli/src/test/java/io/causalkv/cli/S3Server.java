package io.causalkv.cli;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causalkv.backup.store.ObjectStore;
import io.causalkv.backup.store.S3Credentials;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.server.emulation.FreePorts;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** SeaweedFS on the loopback address. It creates a bucket at the first put. */
record S3Server(Process process, int basePort) implements AutoCloseable {
    static final S3Credentials CREDENTIALS = new S3Credentials("test", "test-secret", "");

    private static final List<String> PORT_OPTIONS = List.of(
            "s3.port",
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");

    /** Skips the test unless {@code weed} is on the path, or where {@code .ci/run} installs it. */
    static S3Server startServer(Path directory) throws IOException {
        String cacheDirectory = Objects.requireNonNullElse(
                System.getenv("XDG_CACHE_HOME"), System.getProperty("user.home") + "/.cache");
        Optional<Path> program = Stream.of(
                        (System.getenv("PATH") + ":" + cacheDirectory + "/causalkv/seaweedfs/bin").split(":", -1))
                .map(entry -> Path.of(entry, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), "weed is not installed");
        Files.writeString(Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "backup", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}
                """.formatted(
                        CREDENTIALS.accessKeyId(), CREDENTIALS.secretAccessKey()));
        var command = new ArrayList<>(
                List.of("setpriv", "--pdeathsig", "KILL", program.get().toString()));
        command.addAll(List.of(("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false"
                        + " -master.volumeSizeLimitMB=16 -volume.max=64 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3"
                        + " -s3.port.iceberg=0 -s3.localSocket=s3.sock -s3.config=s3.json")
                .split(" ")));
        int basePort = FreePorts.reserveRange(PORT_OPTIONS.size());
        PORT_OPTIONS.forEach(option -> command.add("-" + option + "=" + (basePort + PORT_OPTIONS.indexOf(option))));
        return new S3Server(
                new ProcessBuilder(command)
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve("log").toFile())
                        .start(),
                basePort);
    }

    String getUrl(String bucketAndPrefix) {
        return "s3://" + bucketAndPrefix + "?endpoint=http://127.0.0.1:" + basePort;
    }

    ObjectStore openStore(String bucketAndPrefix) {
        return StoreUrl.openStore(getUrl(bucketAndPrefix), CREDENTIALS);
    }

    /** Returns once the bucket accepts objects. */
    void createBucket(String bucket) {
        try (ObjectStore store = openStore(bucket)) {
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .untilAsserted(() -> store.putObject("probe", new byte[1 << 16]));
        }
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        for (int port = basePort; port < basePort + PORT_OPTIONS.size(); port++) {
            try (DirectoryStream<Path> sockets =
                    Files.newDirectoryStream(Path.of("/tmp"), "seaweedfs-*-grpc-" + port + ".sock")) {
                for (Path socket : sockets) {
                    Files.delete(socket);
                }
            }
        }
    }
}
