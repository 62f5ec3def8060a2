package io.causalkv.cli;

import io.causalkv.backup.Importer;
import io.causalkv.client.CausalKvClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "import",
        description = {
            "Put the items of a JSON Lines file. An invalid file writes nothing.",
            "Writes and deletes made after the import began win. Run it again to continue after an interruption."
        })
final class ImportCommand implements Callable<Integer> {
    private static final Pattern PART = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

    @Parameters(paramLabel = "FILE", description = "Lines such as {\"key\": \"carts/alice/book\", \"value\": \"1\"}.")
    private Path file;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "A new name for the import, which all its parts share.")
    private @Nullable String name;

    @Option(
            names = "--part",
            paramLabel = "NUMBER/COUNT",
            description = "FILE is this one of the named import's files, as in 3/8.")
    private @Nullable String partText;

    @Mixin
    private LoadOptions load;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        Importer.Part part = parsePart();
        try (CausalKvClient client = LoadOptions.connectClient(connection);
                var progress = new ProgressBar(output)) {
            new Importer(load.createTarget(connection, client, progress)).importFile(file, part, itemCount -> {
                progress.close();
                output.printResult(Map.of("item_count", itemCount), () -> "Imported " + itemCount + " items");
                // Returning would delete the progress file, and a retry would be a new import.
                if (command.commandLine().getOut().checkError() || System.out.checkError()) {
                    throw new UncheckedIOException(
                            new IOException(
                                    "the import has finished, but standard output could not be written. Run the command again to get its result"));
                }
            });
        }
        return ExitStatus.SUCCESS;
    }

    private Importer.@Nullable Part parsePart() {
        if (partText == null) {
            return name == null ? null : new Importer.Part(name, 0, 1);
        }
        Matcher numbers = PART.matcher(partText);
        if (name == null || !numbers.matches()) {
            throw new IllegalArgumentException("--part needs --name, and a value such as 3/8");
        }
        return new Importer.Part(name, Integer.parseInt(numbers.group(1)) - 1, Integer.parseInt(numbers.group(2)));
    }
}
