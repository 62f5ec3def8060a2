package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.KeyText;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Write the value of a key.")
final class PutCommand extends SessionCommand {
    @Parameters(index = "0", paramLabel = "KEY", description = KEY_DESCRIPTION)
    private String keyText = "";

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "VALUE",
            description = "The value, as UTF-8 text. If it may start with -, put -- before KEY.")
    private @Nullable String valueText;

    @Option(names = "--value-file", paramLabel = "FILE", description = "Read the value from this file instead.")
    private @Nullable Path valueFile;

    @Option(
            names = "--ttl",
            paramLabel = "SECONDS",
            description = "Let the value expire after this time. Default: never.")
    private @Nullable Long timeToLiveSeconds;

    @Override
    boolean isWrite() {
        return true;
    }

    @Override
    Function<Session, Runnable> prepareRequest() throws IOException {
        Key key = KeyText.parseKey(keyText);
        byte[] value = readValue();
        Expiration expiration = parseExpiration(timeToLiveSeconds);
        return session -> createWritePrinter(key, session.putValue(key, value, expiration));
    }

    static Expiration parseExpiration(@Nullable Long timeToLiveSeconds) {
        if (timeToLiveSeconds == null) {
            return Expiration.NEVER;
        }
        long maxSeconds = Expiration.MAX_TIME_TO_LIVE.toSeconds();
        if (timeToLiveSeconds < 1 || timeToLiveSeconds > maxSeconds) {
            throw new IllegalArgumentException("--ttl=" + timeToLiveSeconds + " is outside [1, " + maxSeconds + "]");
        }
        return Expiration.ofTimeToLive(Duration.ofSeconds(timeToLiveSeconds));
    }

    private byte[] readValue() throws IOException {
        if (valueText != null && valueFile == null) {
            return valueText.getBytes(StandardCharsets.UTF_8);
        }
        if (valueText != null || valueFile == null) {
            throw new IllegalArgumentException("give either VALUE or --value-file");
        }
        try (InputStream input = Files.newInputStream(valueFile)) {
            byte[] value = input.readNBytes(Limits.MAX_VALUE_BYTES + 1);
            if (value.length > Limits.MAX_VALUE_BYTES) {
                throw new IllegalArgumentException(String.format(
                        Locale.ROOT, "%s is larger than the limit of %d bytes", valueFile, Limits.MAX_VALUE_BYTES));
            }
            return value;
        }
    }
}
