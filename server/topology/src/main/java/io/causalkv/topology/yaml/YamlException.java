package io.causalkv.topology.yaml;

import java.util.Locale;

/** Thrown for an unreadable or invalid YAML file. The message has the form {@code file:line: cause}. */
public final class YamlException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    YamlException(String sourceName, int line, String cause) {
        super(String.format(Locale.ROOT, "%s:%d: %s", sourceName, line, cause));
    }

    YamlException(String sourceName, String cause) {
        super(sourceName + ": " + cause);
    }
}
