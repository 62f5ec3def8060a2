package io.causalkv.topology.yaml;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Describes a misspelled name. */
public final class Suggestions {
    private static final int MAX_LISTED_CHOICES = 16;

    private Suggestions() {}

    /** Returns a message such as {@code unknown key 'replcas'; did you mean 'replicas'?}. */
    public static String describeUnknown(String noun, String name, Collection<String> choices) {
        String message = "unknown %s '%s'".formatted(noun, name);
        int maxDistance = Math.max(2, name.length() / 3);
        List<String> similar = choices.stream()
                .filter(choice -> computeEditDistance(name, choice) <= maxDistance || choice.startsWith(name))
                .sorted(Comparator.comparingInt(choice -> computeEditDistance(name, choice)))
                .toList();
        if (!similar.isEmpty()) {
            return "%s; did you mean '%s'?".formatted(message, similar.getFirst());
        }
        return choices.isEmpty() || choices.size() > MAX_LISTED_CHOICES
                ? message
                : message + "; expected one of: " + String.join(", ", choices);
    }

    /** Returns the Levenshtein distance, ignoring case. */
    private static int computeEditDistance(String first, String second) {
        String source = first.toLowerCase(Locale.ROOT);
        String target = second.toLowerCase(Locale.ROOT);
        int[] distances = new int[target.length() + 1];
        for (int column = 0; column <= target.length(); column++) {
            distances[column] = column;
        }
        for (int row = 1; row <= source.length(); row++) {
            int diagonal = distances[0];
            distances[0] = row;
            for (int column = 1; column <= target.length(); column++) {
                int substitution = diagonal + (source.charAt(row - 1) == target.charAt(column - 1) ? 0 : 1);
                diagonal = distances[column];
                distances[column] = Math.min(substitution, Math.min(diagonal, distances[column - 1]) + 1);
            }
        }
        return distances[target.length()];
    }
}
