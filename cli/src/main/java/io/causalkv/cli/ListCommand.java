package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.PartitionPage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Print the partitions of a keyspace that have an item, one per line.")
final class ListCommand extends SessionCommand {
    private static final int PAGE_SIZE = 1000;

    @Parameters(paramLabel = "KEYSPACE", description = "The keyspace, with all of its homes.")
    private String keyspace = "";

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "The most partitions to print. Default: ${DEFAULT-VALUE}.")
    private int limit = 10_000;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue a listing that reached its --limit.")
    private @Nullable String cursor;

    /** The JSON result; {@code nextCursor} continues a listing that has not reached its end. */
    record Result(List<String> partitions, @Nullable String nextCursor) {}

    @Override
    Function<Session, Runnable> prepareRequest() {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit=" + limit + " must be positive");
        }
        return session -> {
            var partitions = new ArrayList<String>();
            String nextCursor = cursor;
            do {
                PartitionPage page =
                        session.listPartitions(keyspace, nextCursor, Math.min(PAGE_SIZE, limit - partitions.size()));
                page.partitions().forEach(key -> partitions.add(key.toString()));
                nextCursor = page.nextCursor();
            } while (nextCursor != null && partitions.size() < limit);
            var result = new Result(partitions, nextCursor);
            return () -> printPartitions(result);
        };
    }

    private void printPartitions(Result result) {
        if (output.isJson()) {
            output.printResult(result, () -> "");
            return;
        }
        result.partitions().forEach(output.getOutputWriter()::println);
        if (result.nextCursor() != null) {
            output.printProgress("reached --limit; continue with --cursor=" + result.nextCursor());
        }
    }
}
