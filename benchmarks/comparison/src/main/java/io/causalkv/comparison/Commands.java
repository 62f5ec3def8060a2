package io.causalkv.comparison;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Runs other programs. */
final class Commands {
    private Commands() {}

    /**
     * Returns a builder for a process that the kernel kills when the starting thread exits, even if it is suspended.
     * Only the main thread may start it.
     */
    static ProcessBuilder createChild(List<String> command) {
        var prefixed = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
        prefixed.addAll(command);
        return new ProcessBuilder(prefixed).redirectInput(Redirect.from(new File("/dev/null")));
    }

    /** Runs {@code command} to its end, and shows its output only if it fails. */
    static void runCommand(List<String> command) throws IOException, InterruptedException {
        Process process = createChild(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "%s exited with status %d:%n%s",
                    String.join(" ", command),
                    process.exitValue(),
                    output.strip()));
        }
    }
}
