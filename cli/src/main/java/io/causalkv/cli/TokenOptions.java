package io.causalkv.cli;

import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenContents;
import io.causalkv.storage.io.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for {@code --token-file} in commands that inspect a token and do not continue its session. */
final class TokenOptions {
    @Option(names = "--token-file", paramLabel = "FILE", description = "Read the token from this file.")
    private @Nullable Path tokenFile;

    /** Decodes {@code tokenText} or the file, whichever is given. It does not verify a signature. */
    Optional<TokenContents> decodeToken(@Nullable String tokenText) throws IOException {
        if (tokenText != null && tokenFile != null) {
            throw new IllegalArgumentException("give either a token or --token-file, not both");
        }
        return Optional.ofNullable(tokenFile == null ? tokenText : TextFile.readText(tokenFile))
                .map(text -> TokenCodec.inspectText(text.strip()));
    }
}
