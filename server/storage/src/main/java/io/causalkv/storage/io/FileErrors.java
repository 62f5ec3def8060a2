package io.causalkv.storage.io;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;

/** Describes errors for an operator. The message of the JDK's usual file errors is only a path. */
public final class FileErrors {
    private FileErrors() {}

    public static String describeError(Throwable error) {
        return switch (error) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case FileAlreadyExistsException existing -> existing.getFile() + ": already exists";
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }
}
