package io.causalkv.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Checks, before a command runs, that each of its existing paths has the file type that its {@code paramLabel} declares. */
final class PathArguments {
    static final Set<String> FILE_LABELS = Set.of("FILE", "HISTORY");
    static final Set<String> DIRECTORY_LABELS = Set.of("DIR", "BACKUP");

    private PathArguments() {}

    static void checkFileTypes(CommandLine command) {
        for (ArgSpec argument : command.getParseResult().matchedArgs()) {
            for (Object value : argument.typedValues()) {
                if (value instanceof Path path) {
                    checkFileType(command, argument, path);
                }
            }
        }
    }

    /** A pipe or device counts as a file. */
    private static void checkFileType(CommandLine command, ArgSpec argument, Path path) {
        String label = argument.paramLabel();
        String name = argument instanceof OptionSpec option ? option.longestName() : label;
        if (FILE_LABELS.contains(label) && Files.isDirectory(path)) {
            throw new ParameterException(command, name + " " + path + " is a directory, not a file");
        }
        if (DIRECTORY_LABELS.contains(label) && Files.exists(path) && !Files.isDirectory(path)) {
            throw new ParameterException(command, name + " " + path + " is not a directory");
        }
    }
}
