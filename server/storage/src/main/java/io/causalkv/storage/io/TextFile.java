package io.causalkv.storage.io;

import io.causalkv.core.Utf8;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that users write. */
public final class TextFile {
    private TextFile() {}

    /** Returns the text without a byte order mark. Throws an {@link IllegalArgumentException} that names {@code file} if it is a directory or not UTF-8. */
    public static String readText(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is a directory, not a file");
        }
        return Utf8.decodeText("file " + file, Files.readAllBytes(file)).replaceFirst("\\A\uFEFF", "");
    }
}
