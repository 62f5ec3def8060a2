package io.causalkv.resp;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The counts of a node's Redis commands, in the form of the sections of INFO. */
final class CommandStatistics {
    /** The counts of one command. Its time runs from its start to its reply. */
    private static final class Counts {
        private long callCount;
        private long failedCount;
        private long totalNanos;
    }

    private static final int MAX_PREFIX_COUNT = 128;

    private final LongSupplier clock;
    private final Map<String, Counts> countsByName = new HashMap<>();
    private final Map<String, Long> errorCountsByPrefix = new TreeMap<>();
    private long commandCount;
    private long errorCount;

    CommandStatistics(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns the receiver of the reply to {@code calls}, which run together and begin now. */
    Consumer<RespValue> startCalls(List<Call> calls) {
        long startNanos = clock.getAsLong();
        var counts = new ArrayList<Counts>(calls.size());
        for (Call call : calls) {
            // An unknown command has no line, so that clients cannot add names.
            boolean isRefused = call.command() instanceof Command.Refused;
            counts.add(isRefused ? new Counts() : countsByName.computeIfAbsent(call.name(), _ -> new Counts()));
        }
        return reply -> {
            List<RespValue> replies =
                    reply instanceof RespValue.Aggregate group && group.kind() == RespValue.Kind.REPLIES
                            ? group.elements()
                            : List.of(reply);
            for (int index = 0; index < replies.size(); index++) {
                recordReply(counts.get(index), replies.get(index), clock.getAsLong() - startNanos);
            }
        };
    }

    private void recordReply(Counts counts, RespValue reply, long durationNanos) {
        commandCount++;
        counts.callCount++;
        counts.totalNanos += durationNanos;
        if (reply instanceof RespValue.ErrorReply error) {
            counts.failedCount++;
            errorCount++;
            String prefix = error.text().split(" ", 2)[0];
            // A script can return any error.
            if (prefix.matches("[A-Z_]{1,32}")
                    && (errorCountsByPrefix.size() < MAX_PREFIX_COUNT || errorCountsByPrefix.containsKey(prefix))) {
                errorCountsByPrefix.merge(prefix, 1L, Long::sum);
            }
        }
    }

    long getCommandCount() {
        return commandCount;
    }

    long getErrorCount() {
        return errorCount;
    }

    List<String> listCommandLines() {
        return new TreeMap<>(countsByName)
                .entrySet().stream()
                        .filter(entry -> entry.getValue().callCount > 0)
                        .map(entry -> String.format(
                                Locale.ROOT,
                                "cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=0,failed_calls=%d",
                                entry.getKey().toLowerCase(Locale.ROOT),
                                entry.getValue().callCount,
                                entry.getValue().totalNanos / 1000,
                                entry.getValue().totalNanos / 1000.0 / entry.getValue().callCount,
                                entry.getValue().failedCount))
                        .toList();
    }

    List<String> listErrorLines() {
        return errorCountsByPrefix.entrySet().stream()
                .map(entry -> "errorstat_" + entry.getKey() + ":count=" + entry.getValue())
                .toList();
    }
}
