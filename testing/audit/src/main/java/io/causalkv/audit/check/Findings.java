package io.causalkv.audit.check;

import io.causalkv.audit.history.HistoryClock;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The violations of a run, and counts of what was checked. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLES_PER_RULE = 2000;
    private static final int OPERATIONS_PER_PERMITTED_REFUSAL = 100_000;
    static final String JUDGED_OPERATIONS = "operations that had to succeed";

    private final Map<Rule, Long> violationCounts = new EnumMap<>(Rule.class);
    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();

    public synchronized void addViolation(Rule rule, long timeMicros, String description) {
        if (violationCounts.merge(rule, 1L, Long::sum) <= MAX_EXAMPLES_PER_RULE) {
            examples.add("%s %s %s".formatted(HistoryClock.formatTime(timeMicros), rule, description));
        }
    }

    public synchronized void incrementCount(String name) {
        counts.merge(name, 1L, Long::sum);
    }

    public synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    public synchronized long getViolationCount(Rule rule) {
        return violationCounts.getOrDefault(rule, 0L);
    }

    public synchronized List<String> listExamples() {
        return examples.stream().sorted().toList();
    }

    /** Returns the rules with a violation, other than refusals below the target of 1 in 100,000 operations. */
    public synchronized Set<Rule> findBrokenRules() {
        Set<Rule> rules = new TreeSet<>(violationCounts.keySet());
        long refusalCount =
                getViolationCount(Rule.AVOIDABLE_READ_REFUSAL) + getViolationCount(Rule.AVOIDABLE_WRITE_REFUSAL);
        if (refusalCount * OPERATIONS_PER_PERMITTED_REFUSAL < counts.getOrDefault(JUDGED_OPERATIONS, 0L)) {
            rules.removeAll(Set.of(Rule.AVOIDABLE_READ_REFUSAL, Rule.AVOIDABLE_WRITE_REFUSAL));
        }
        return rules;
    }
}
