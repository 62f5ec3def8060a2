package io.causalkv.cli;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs in a session, which a token file carries from one invocation to the next. */
abstract class SessionCommand implements Callable<Integer> {
    static final String KEY_DESCRIPTION = "KEYSPACE[@HOME]/PARTITION[/SORT]; %%XX stands for a byte.";

    @Mixin
    OutputOptions output;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "The client's site. Default: that of the first node that answers.")
    private String site = "";

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Continue the session in this file, if it exists, and save the session there.")
    private @Nullable Path tokenFile;

    private @Nullable TokenFile openedTokenFile;

    /** The JSON form of a version. The id is text, because many parsers round a number above 2^53. */
    record JsonVersion(long timestamp, String id, long revision) {
        static JsonVersion of(Version version) {
            return new JsonVersion(version.timestamp(), Long.toString(version.id()), version.revision());
        }
    }

    /** The JSON form of an item. A value that is not UTF-8 has only its base64 form. */
    record Item(
            String key,
            boolean found,
            @Nullable JsonVersion version,
            @Nullable String value,
            @Nullable String valueBase64,
            @Nullable String expiresAt) {
        /** JSON quoting keeps a value with line breaks or control characters on one line. */
        String formatLine() {
            return key + "\t" + (value == null ? "base64:" + valueBase64 : OutputOptions.formatJson(value));
        }

        static Item of(ReadResult result) {
            byte[] bytes = result.value();
            Version version = result.version();
            String text = result.getText();
            boolean isText = text != null && Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes);
            return new Item(
                    result.key().toString(),
                    result.isFound(),
                    version == null ? null : JsonVersion.of(version),
                    isText ? text : null,
                    bytes == null || isText ? null : Base64.getEncoder().encodeToString(bytes),
                    result.getExpiryTime().map(Instant::toString).orElse(null));
        }
    }

    /** The JSON form of a saved write. */
    record SavedWrite(String key, JsonVersion version) {}

    /** The JSON form of a failure. */
    record FailedRequest(String error, ErrorCode code, boolean retryable, boolean indeterminate) {}

    /** Checks the arguments, and returns the request. That returns the action which prints its result. */
    abstract Function<Session, Runnable> prepareRequest() throws IOException;

    /** Returns whether the request writes a key. */
    boolean isWrite() {
        return false;
    }

    /** Returns the exit status after a request that has not failed. */
    int getExitStatus() {
        return ExitStatus.SUCCESS;
    }

    @Override
    public final Integer call() throws IOException {
        Function<Session, Runnable> request = prepareRequest();
        TokenFile file = tokenFile == null ? null : new TokenFile(tokenFile);
        try (CausalKvClient client = connection.connectClient(builder -> builder.setSite(site))) {
            Session session = client.openSession();
            if (file == null) {
                request.apply(session).run();
                return getExitStatus();
            }
            openedTokenFile = file;
            // Saving first finds an unwritable file before a write is made that the file could not record.
            file.mergeSession(session);
            return runRequest(request, session, file);
        } catch (CausalKvException e) {
            return reportFailure(e);
        }
    }

    /** A request that prints results before it returns calls this before each. */
    final void saveSession(Session session) {
        try {
            if (openedTokenFile != null) {
                openedTokenFile.mergeSession(session);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(describeUnsavedSession(e), e);
        }
    }

    final Runnable createWritePrinter(Key key, Version version) {
        return () -> output.printResult(new SavedWrite(key.toString(), JsonVersion.of(version)), () -> "OK");
    }

    /** Prints a result only after the file has recorded it: whoever sees the output may start the next command. */
    private int runRequest(Function<Session, Runnable> request, Session session, TokenFile file) {
        Runnable printer;
        try {
            printer = request.apply(session);
        } catch (CausalKvException failure) {
            try {
                file.mergeSession(session);
            } catch (IOException | CausalKvException e) {
                output.printProgress("causalkv: " + describeUnsavedSession(e));
            }
            throw failure;
        }
        try {
            file.mergeSession(session);
        } catch (IOException | CausalKvException e) {
            String message = (isWrite() ? "the write is saved, but " : "") + describeUnsavedSession(e);
            printFailure(
                    message,
                    e instanceof CausalKvException failure
                            ? new FailedRequest(message, failure.getCode(), failure.isRetryable(), isWrite())
                            : Map.of("error", message, "indeterminate", isWrite()));
            return ExitStatus.FAILURE;
        }
        printer.run();
        return getExitStatus();
    }

    private String describeUnsavedSession(Exception cause) {
        return "the session could not be saved in " + tokenFile + ": " + cause.getMessage();
    }

    private void printFailure(String message, Object document) {
        output.printProgress("causalkv: " + message);
        if (output.isJson()) {
            output.printResult(document, () -> message);
        }
    }

    private int reportFailure(CausalKvException failure) {
        String message = String.valueOf(failure.getMessage());
        printFailure(
                message,
                new FailedRequest(message, failure.getCode(), failure.isRetryable(), failure.isIndeterminate()));
        return ExitStatus.convertErrorCode(failure.getCode());
    }
}
