package io.causalkv.comparison;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A peer's three servers, each pinned to the CPUs of its site. */
final class ServerProcesses implements Closeable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(4);

    private final Settings settings;
    private final Path directory;
    private final MemoryLimit memoryLimit;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    ServerProcesses(Settings settings, Path directory) {
        this.settings = settings;
        this.directory = directory;
        memoryLimit = settings.createMemoryLimit();
    }

    /** Fails if another program listens on {@code address}, which would otherwise receive the load. */
    static void checkAddressIsFree(InetSocketAddress address) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(address);
        } catch (IOException e) {
            throw new IOException(address + " is in use; choose another --base-port", e);
        }
    }

    Path createSiteDirectory(int site) throws IOException {
        return Files.createDirectories(directory.resolve("site" + site));
    }

    /** Starts the server of the next site. */
    void startServer(List<String> command, Map<String, String> environment) throws IOException {
        int site = processes.size();
        var pinned = new ArrayList<>(
                List.of("taskset", "--cpu-list", settings.siteCpuLists().get(site)));
        pinned.addAll(command);
        ProcessBuilder builder = Commands.createChild(pinned)
                .directory(createSiteDirectory(site).toFile())
                .redirectErrorStream(true)
                .redirectOutput(getLogFile(site).toFile());
        builder.environment().putAll(environment);
        processes.add(builder.start());
        if (processes.size() == Settings.SITE_COUNT) {
            memoryLimit.limitProcesses(processes.stream().map(Process::pid).toList());
        }
    }

    void waitUntilListening(InetSocketAddress address) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        while (true) {
            checkAlive();
            try (var socket = new Socket()) {
                socket.connect(address);
                return;
            } catch (IOException e) {
                if (Instant.now().isAfter(deadline)) {
                    throw new IOException("no server listens on %s after %s".formatted(address, START_TIMEOUT), e);
                }
                Thread.sleep(200);
            }
        }
    }

    void checkAlive() throws IOException {
        for (int site = 0; site < processes.size(); site++) {
            if (!processes.get(site).isAlive()) {
                throw new IOException(String.format(
                        Locale.ROOT,
                        "the server of site %d exited with status %d:%n%s",
                        site,
                        processes.get(site).exitValue(),
                        LogFiles.readTail(getLogFile(site))));
            }
        }
    }

    Duration readCpuTime() throws IOException {
        checkAlive();
        return processes.stream()
                .map(process -> process.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Sends {@code signal}, such as STOP or CONT, to all servers at once. */
    void sendSignal(String signal) throws IOException, InterruptedException {
        checkAlive();
        var command = new ArrayList<>(List.of("bash", "-c", "kill -s \"$@\"", "kill", signal));
        processes.forEach(process -> command.add(Long.toString(process.pid())));
        Commands.runCommand(command);
    }

    @Override
    public void close() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        memoryLimit.close();
    }

    private Path getLogFile(int site) {
        return directory.resolve("site" + site + ".log");
    }
}
