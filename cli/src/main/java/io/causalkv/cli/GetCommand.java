package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Print the value of a key. An absent key prints nothing and is not a failure.")
final class GetCommand extends SessionCommand {
    @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION)
    private String keyText = "";

    @Option(
            names = "--value-file",
            paramLabel = "FILE",
            description = "Write the exact bytes of the value to this file instead. An absent key deletes the file.")
    private @Nullable Path valueFile;

    @Override
    Function<Session, Runnable> prepareRequest() {
        Key key = KeyText.parseKey(keyText);
        return session -> {
            ReadResult result = session.getValue(key);
            return () -> printValue(result);
        };
    }

    private void printValue(ReadResult result) {
        byte[] value = result.value();
        if (valueFile != null) {
            writeValueFile(valueFile, value);
        }
        Item item = Item.of(result);
        if (output.isJson()) {
            output.printResult(item, () -> "");
        } else if (value == null) {
            output.printProgress("not found: " + result.key());
        } else if (valueFile == null && item.value() != null) {
            output.getOutputWriter().println(item.value());
        } else if (valueFile == null) {
            // The output writer takes only text.
            System.out.writeBytes(value);
            System.out.println();
        }
    }

    /** An absent key leaves no earlier contents: a regular file is deleted, and a link, pipe or device gets no bytes. */
    private static void writeValueFile(Path file, byte @Nullable [] value) {
        try {
            if (value != null) {
                Files.write(file, value);
            } else if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
                Files.delete(file);
            } else if (Files.exists(file)) {
                Files.write(file, new byte[0]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
