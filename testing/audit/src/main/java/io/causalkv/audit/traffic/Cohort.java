package io.causalkv.audit.traffic;

import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Operation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What a group of sessions shares. Cohorts have no key or token in common, so each is checked by itself. */
final class Cohort {
    static final int WRITER_COUNT = 18;
    /** The sessions after the writers only read, and often start again with no causal past. */
    static final int SESSION_COUNT = 26;
    /** The Redis connections without a token, which follow the sessions and are all at one site. */
    static final int SITE_CONNECTION_COUNT = 4;

    final Dataset dataset;
    final HistoryFile<Operation> history;
    final AtomicLong lastValueId = new AtomicLong();
    /** For each writer, the key of its latest write and then keys that it used before: a causal chain. */
    final Map<Integer, List<Integer>> chains = new ConcurrentHashMap<>();

    /** The key of the last reply to a connection without a token. */
    final AtomicInteger lastSiteKey = new AtomicInteger();

    /** Each entry is replaced half as often as the one before it, so some tokens outlive many faults. */
    final Map<Integer, ExportedToken> sharedTokens = new ConcurrentHashMap<>();

    /** A token that one session offers to the others. */
    record ExportedToken(String text, long exportMicros) {}

    Cohort(Dataset dataset, HistoryFile<Operation> history) {
        this.dataset = dataset;
        this.history = history;
    }
}
