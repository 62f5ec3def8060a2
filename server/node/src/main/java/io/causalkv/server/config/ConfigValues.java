package io.causalkv.server.config;

import io.causalkv.topology.HostNames;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses the paths and addresses of a node's configuration. Each method throws {@link IllegalArgumentException}. */
public final class ConfigValues {
    /** {@code ~}, {@code $NAME}, and the variables of shells, Kubernetes and template engines. */
    private static final Pattern PLACEHOLDER = Pattern.compile("^~|(^|/)\\$[A-Za-z_]|\\$[{(]|\\{\\{");

    private ConfigValues() {}

    public static Path parsePath(String text) {
        if (text.isEmpty() || !text.equals(text.strip())) {
            throw new IllegalArgumentException(
                    "the path '%s' is empty, or starts or ends with white space".formatted(text));
        }
        if (PLACEHOLDER.matcher(text).find()) {
            throw new IllegalArgumentException(
                    "the path '%s' has a ~ or a variable, which is not expanded; write the whole path".formatted(text));
        }
        return Path.of(text);
    }

    public static String parseListenAddress(String text) {
        if (text.matches("([^:]*|\\[.*]):\\d+")) {
            throw new IllegalArgumentException(
                    "the listen address '%s' must have no port, because the cluster map gives the ports"
                            .formatted(text));
        }
        return HostNames.normalizeHost(text);
    }
}
