package io.causalkv.cli;

import java.time.Duration;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration such as {@code 90s}, {@code 15m}, {@code 4h} or {@code 30d}. */
final class DurationText implements ITypeConverter<Duration> {
    private static final Pattern SYNTAX = Pattern.compile("[0-9]{1,5}[smhd]");

    @Override
    public Duration convert(String text) {
        if (!SYNTAX.matcher(text).matches()) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 90s, 15m, 4h or 30d");
        }
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
}
