package io.causalkv.bench.plan;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which of {@code count} equal parts of the sessions and of the preload belongs to one generator process. */
public record GeneratorShare(int index, int count) {
    public static final GeneratorShare WHOLE = new GeneratorShare(0, 1);

    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

    public GeneratorShare {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "generator index is %d, but must be from 0 and below the count of %d", index, count));
        }
    }

    /** Parses {@code INDEX/COUNT}. */
    public static GeneratorShare parseText(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("generator '%s' is not INDEX/COUNT".formatted(text));
        }
        return new GeneratorShare(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    /** Returns the start of the part of {@code [0, total)} that belongs to a thread of this generator. */
    public long computeBoundary(long total, int threadIndex, int threadCount) {
        return total * ((long) index * threadCount + threadIndex) / ((long) count * threadCount);
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
