package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.ReadResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "feed",
        description = "Read the change feed of a keyspace.",
        subcommands = {FeedCommand.Open.class, FeedCommand.Read.class})
final class FeedCommand {
    @Command(name = "open", description = "Create a cursor file for each consumer. They divide the keyspace's shards.")
    static final class Open extends SessionCommand {
        @Parameters(index = "0", paramLabel = "KEYSPACE", description = "A keyspace with change_feed_hours.")
        private String keyspace = "";

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "FILE",
                description = "A file that does not exist yet.")
        private List<Path> files = List.of();

        @Option(names = "--copy", description = "Start with every item of the keyspace, and not with the next write.")
        private boolean startsWithCopy;

        @Override
        Function<Session, Runnable> prepareRequest() {
            var distinctFiles = new HashSet<Path>();
            for (Path file : files) {
                if (Files.exists(file)
                        || !distinctFiles.add(file.toAbsolutePath().normalize())) {
                    throw new IllegalArgumentException(
                            "the cursor file " + file + " exists already, or is named twice");
                }
            }
            return session -> {
                List<FeedCursor> cursors = session.openFeed(
                                keyspace, startsWithCopy ? FeedStart.FULL_COPY : FeedStart.NOW)
                        .divideCursor(files.size());
                for (int index = 0; index < files.size(); index++) {
                    saveCursor(files.get(index), cursors.get(index));
                }
                List<Integer> shardCounts =
                        cursors.stream().map(FeedCursor::getShardCount).toList();
                return () -> output.printResult(Map.of("shardCounts", shardCounts), () -> "OK");
            };
        }
    }

    @Command(
            name = "read",
            description = "Print the changes after a cursor as JSON Lines, and advance it after each page.")
    static final class Read extends SessionCommand {
        private static final long POLL_INTERVAL_NANOS = 50_000_000;
        private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

        @Parameters(paramLabel = "FILE", description = "A cursor file from 'feed open'.")
        private Path file;

        @Option(names = "--follow", description = "Wait for further changes, and retry shards that cannot be read.")
        private boolean follows;

        @Override
        Function<Session, Runnable> prepareRequest() throws IOException {
            if (output.isJson()) {
                throw new IllegalArgumentException("--json does not apply, because the output is always JSON Lines");
            }
            FeedCursor cursor = FeedCursor.parseCursor(Files.readString(file).strip());
            return session -> {
                printChanges(session, cursor);
                return () -> {};
            };
        }

        private void printChanges(Session session, FeedCursor start) {
            FeedCursor cursor = start;
            for (boolean isCaughtUp = false; follows || !isCaughtUp; ) {
                try {
                    FeedPage page = session.readChanges(cursor);
                    if (!page.changes().isEmpty()) {
                        saveSession(session);
                    }
                    if (!printPage(page)) {
                        return;
                    }
                    cursor = page.cursor();
                    saveCursor(file, cursor);
                    isCaughtUp = page.isCaughtUp();
                    if (isCaughtUp && !page.failures().isEmpty()) {
                        throw new CausalKvException(page.failures().getFirst());
                    }
                    LockSupport.parkNanos(follows && isCaughtUp ? POLL_INTERVAL_NANOS : 0);
                } catch (CausalKvException e) {
                    if (!follows || !e.isRetryable()) {
                        throw e;
                    }
                    output.printProgress("causalkv: " + e.getMessage());
                    LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
                }
            }
        }

        /** Returns false if standard output has failed, which the root command reports. */
        private boolean printPage(FeedPage page) {
            var lines = new StringBuilder();
            for (ReadResult change : page.changes()) {
                lines.append(OutputOptions.formatJsonLine(Item.of(change))).append('\n');
            }
            return !output.getOutputWriter().append(lines).checkError() && !System.out.checkError();
        }
    }

    /** A crash leaves the old cursor or the new one. */
    private static void saveCursor(Path file, FeedCursor cursor) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            Files.writeString(
                    temporaryFile,
                    cursor + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.DSYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("the cursor could not be saved in " + file + ": " + e, e);
        }
    }
}
