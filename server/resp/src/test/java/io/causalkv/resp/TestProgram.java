package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causalkv.server.emulation.FreePorts;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A server program, such as redis-server, that listens on a free port of the loopback address. */
record TestProgram(Process process, int port) implements AutoCloseable {
    /**
     * Runs {@code command} with a configuration file as its last argument, and waits until it accepts connections. Skips
     * the test if the program is not installed.
     */
    static TestProgram startProgram(Path directory, IntFunction<String> configurationByPort, String... command)
            throws Exception {
        String searchPath = System.getenv("PATH") + ":/usr/sbin";
        assumeTrue(
                Stream.of(searchPath.split(":", -1)).anyMatch(entry -> Files.isExecutable(Path.of(entry, command[0]))),
                command[0] + " is not installed");
        int port = FreePorts.reservePort();
        Path configuration = Files.writeString(directory.resolve("config"), configurationByPort.apply(port));
        Path log = directory.resolve("log");
        var builder = new ProcessBuilder(Stream.of(
                        Stream.of("setpriv", "--pdeathsig", "KILL"),
                        Stream.of(command),
                        Stream.of(configuration.toString()))
                .flatMap(words -> words)
                .toList());
        builder.environment().put("PATH", searchPath);
        Process process = builder.directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        TestClusters.waitUntil(() -> {
            assertThat(process.isAlive())
                    .as(Files.readString(log, StandardCharsets.ISO_8859_1))
                    .isTrue();
            try (var _ = new RawClient(port)) {
                return true;
            } catch (ConnectException e) {
                return false;
            }
        });
        return new TestProgram(process, port);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
