package io.causalkv.comparison;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** The text logs of servers and load generators, which outlive their data directories. */
final class LogFiles {
    private static final int TAIL_LINE_COUNT = 20;

    private LogFiles() {}

    static String readTail(Path file) throws IOException {
        List<String> lines = new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - TAIL_LINE_COUNT), lines.size()));
    }

    /** Copies the logs below {@code source} to the same relative paths below {@code target}, without log segments. */
    static void copyLogs(Path source, Path target) throws IOException {
        if (!Files.isDirectory(source)) {
            return;
        }
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.filter(LogFiles::isTextLog).toList()) {
                Path copy = target.resolve(source.relativize(file));
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private static boolean isTextLog(Path file) {
        return String.valueOf(file.getFileName()).matches("[a-z].*\\.log|LOG|report\\.json");
    }
}
