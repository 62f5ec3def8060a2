package io.causalkv.audit.transaction;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.transaction.Attempt.Kind;
import io.causalkv.audit.transaction.Attempt.Outcome;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Checks the history of one partition against {@link Ledger}, its counter and its claims. */
public final class TransactionChecker {
    private static final Set<Kind> APPEND_KINDS = EnumSet.of(Kind.APPEND, Kind.GUARDED_APPEND);
    private static final Set<Kind> COUNTER_KINDS = EnumSet.of(Kind.PUT_COUNTER, Kind.INCREMENT);

    private final List<Attempt> attempts;
    private final Findings findings;
    private final Map<Long, List<Attempt>> attemptsById;

    /** A state, and the first reply that showed it. */
    private record Observation(List<Long> state, Attempt attempt) {}

    private TransactionChecker(List<Attempt> attempts, Findings findings) {
        this.attempts = attempts;
        this.findings = findings;
        attemptsById = attempts.stream().collect(Collectors.groupingBy(Attempt::id));
    }

    public static void checkHistory(List<Attempt> history, Findings findings) {
        for (Attempt attempt : history) {
            findings.incrementCount("transactions: %s %s".formatted(attempt.kind(), attempt.outcome()));
            String error = attempt.error();
            if (error != null) {
                findings.incrementCount("transactions: error " + error.split("[: ]", 2)[0]);
                if (error.endsWith("(permanent)")) {
                    findings.addViolation(Rule.PERMANENT_ERROR, attempt.endMicros(), attempt.toString());
                }
            }
        }
        for (List<Attempt> partitionAttempts : groupAttempts(history, Attempt::partition)) {
            var checker = new TransactionChecker(partitionAttempts, findings);
            checker.checkLedger();
            checker.checkCounter();
            checker.checkClaims();
        }
    }

    private void checkLedger() {
        List<Attempt> replies = listReplies(kind -> kind != Kind.CLAIM && !COUNTER_KINDS.contains(kind));
        var observationsByCount = new TreeMap<Long, Observation>();
        for (Attempt reply : replies) {
            observationsByCount.putIfAbsent(0L, new Observation(Ledger.EMPTY_STATE, reply));
            checkReply(reply);
            for (List<Long> state : List.of(getStateBefore(reply), computeStateAfter(reply))) {
                Observation first =
                        observationsByCount.putIfAbsent(Ledger.getCount(state), new Observation(state, reply));
                if (first != null && !first.state().equals(state)) {
                    reportViolation(reply, "has another state at the same count than " + first);
                }
            }
        }
        checkSequence(observationsByCount.values());

        ToLongFunction<Attempt> countBefore = reply -> Ledger.getCount(reply.values());
        ToLongFunction<Attempt> countAfter = reply -> Ledger.getCount(computeStateAfter(reply));
        // A backup has what was acknowledged before it began. A read may have seen a transaction before that.
        checkOrder(replies, kind -> kind == Kind.READ_LATEST || APPEND_KINDS.contains(kind), countBefore, countAfter);
        checkOrder(
                listReplies(kind -> kind == Kind.BACKUP || APPEND_KINDS.contains(kind)),
                kind -> kind == Kind.BACKUP,
                countBefore,
                countAfter);
        for (List<Attempt> sessionReplies : groupAttempts(replies, Attempt::session)) {
            checkOrder(sessionReplies, _ -> true, countBefore, countAfter);
        }
    }

    private void checkReply(Attempt reply) {
        List<Long> state = getStateBefore(reply);
        List<Long> furtherValues =
                reply.values().subList(state.size(), reply.values().size());
        boolean isValid = switch (reply.kind()) {
            case APPEND, GUARDED_APPEND ->
                furtherValues.get(0) == Ledger.getCount(state) + 1
                        && furtherValues.get(2) == Ledger.getSum(state) + reply.id()
                        && (reply.kind() == Kind.APPEND || Ledger.getHead(state) == reply.argument());
            case SCAN, BACKUP -> furtherValues.equals(List.of(Ledger.getCount(state), Ledger.getSum(state)));
            default -> true;
        };
        if (!isValid) {
            reportViolation(reply, "contradicts its own state");
        }
    }

    /** Checks that each state follows from the one before it, by an append that ran once. */
    private void checkSequence(Collection<Observation> observations) {
        Map<Long, Observation> observationsByHead = new HashMap<>();
        List<Long> previousState = Ledger.EMPTY_STATE;
        for (Observation observation : observations) {
            List<Long> state = observation.state();
            long head = Ledger.getHead(state);
            if (Ledger.getCount(state) > 0) {
                checkWriter(observation.attempt(), head, APPEND_KINDS);
            }
            Observation earlier = observationsByHead.put(head, observation);
            if (earlier != null) {
                reportViolation(observation.attempt(), "shows a second effect of the append in " + earlier);
            }
            if (Ledger.getCount(state) == Ledger.getCount(previousState) + 1
                    && !state.equals(Ledger.applyAppend(previousState, head))) {
                reportViolation(observation.attempt(), "does not follow from the state " + previousState);
            }
            previousState = state;
        }
    }

    private void checkCounter() {
        List<Attempt> replies = listReplies(COUNTER_KINDS::contains);
        ToLongFunction<Attempt> valueAfter = reply -> reply.values().getFirst();
        checkOrder(replies, kind -> kind == Kind.INCREMENT, reply -> valueAfter.applyAsLong(reply) - 1, valueAfter);
        for (List<Attempt> equalReplies : groupAttempts(replies, Attempt::values)) {
            if (equalReplies.size() > 1) {
                reportViolation(equalReplies.getLast(), "has the same result as " + equalReplies.getFirst());
            }
        }
    }

    private void checkClaims() {
        for (List<Attempt> claims : groupAttempts(listReplies(kind -> kind == Kind.CLAIM), Attempt::argument)) {
            for (Attempt claim : claims) {
                long winner = claim.values().getFirst();
                checkWriter(claim, winner, Set.of(Kind.CLAIM));
                if (winner != claims.getFirst().values().getFirst()) {
                    reportViolation(claim, "has another winner than " + claims.getFirst());
                }
                if (winner == claim.id() && claim.values().getLast() == 0) {
                    reportViolation(claim, "won, but was told that it lost");
                }
            }
        }
    }

    /** Checks that the request {@code writerId}, whose effect {@code reader} has seen, can have had one. */
    private void checkWriter(Attempt reader, long writerId, Set<Kind> writerKinds) {
        List<Attempt> writes = attemptsById.getOrDefault(writerId, List.of());
        boolean mayHaveRun = writes.stream()
                .anyMatch(write -> writerKinds.contains(write.kind())
                        && write.startMicros() < reader.endMicros()
                        && (write.outcome() == Outcome.OK || write.outcome() == Outcome.INDETERMINATE));
        if (!mayHaveRun) {
            reportViolation(reader, "shows the effect of request %s, which had none: %s".formatted(writerId, writes));
        }
    }

    /** Checks that no reply of a judged kind is below one of {@code replies} that ended before it began. */
    private void checkOrder(
            List<Attempt> replies,
            Predicate<Kind> isJudged,
            ToLongFunction<Attempt> rankBefore,
            ToLongFunction<Attempt> rankAfter) {
        var highestByEndMicros = new TreeMap<Long, Attempt>();
        for (Attempt reply : replies) {
            if (highestByEndMicros.isEmpty()
                    || rankAfter.applyAsLong(reply)
                            > rankAfter.applyAsLong(
                                    highestByEndMicros.lastEntry().getValue())) {
                highestByEndMicros.put(reply.endMicros(), reply);
            }
            Map.Entry<Long, Attempt> earlier = highestByEndMicros.lowerEntry(reply.startMicros());
            if (isJudged.test(reply.kind())
                    && earlier != null
                    && rankBefore.applyAsLong(reply) < rankAfter.applyAsLong(earlier.getValue())) {
                reportViolation(reply, "misses the earlier " + earlier.getValue());
            }
        }
    }

    /** Returns the successful attempts in the order of their ends. */
    private List<Attempt> listReplies(Predicate<Kind> isIncluded) {
        return attempts.stream()
                .filter(attempt -> attempt.outcome() == Outcome.OK && isIncluded.test(attempt.kind()))
                .sorted(Comparator.comparingLong(Attempt::endMicros))
                .toList();
    }

    private void reportViolation(Attempt attempt, String description) {
        findings.addViolation(Rule.NOT_LINEARIZABLE, attempt.endMicros(), attempt + " " + description);
    }

    private static List<Long> getStateBefore(Attempt reply) {
        return reply.values().subList(0, Ledger.FIELDS.size());
    }

    private static List<Long> computeStateAfter(Attempt reply) {
        List<Long> state = getStateBefore(reply);
        return APPEND_KINDS.contains(reply.kind()) ? Ledger.applyAppend(state, reply.id()) : state;
    }

    private static Collection<List<Attempt>> groupAttempts(List<Attempt> attempts, Function<Attempt, ?> classifier) {
        return attempts.stream().collect(Collectors.groupingBy(classifier)).values();
    }
}
