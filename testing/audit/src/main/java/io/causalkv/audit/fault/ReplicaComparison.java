package io.causalkv.audit.fault;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.server.admin.DumpEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Decides from successive polls whether the replicas have converged after a heal. Writes continue, so a key has
 * converged once its replicas agree, or all have reached the newest version of the first poll.
 */
final class ReplicaComparison {
    private final Set<Key> pendingKeys;
    private final Map<Key, Version> targets = new HashMap<>();
    private String difference = "no poll ended in time";

    ReplicaComparison(Collection<Key> keys) {
        pendingKeys = new HashSet<>(keys);
    }

    Set<Key> getPendingKeys() {
        return Set.copyOf(pendingKeys);
    }

    /** Returns why the last poll did not prove convergence, or an empty result if it did. */
    Optional<String> findDifference() {
        return pendingKeys.isEmpty() ? Optional.empty() : Optional.of(difference);
    }

    /** Takes the entries of all pending keys, by key and node id. */
    void addPoll(Map<Key, Map<Integer, Optional<DumpEntry>>> replicas) {
        pendingKeys.removeIf(key ->
                hasConverged(key, Objects.requireNonNull(replicas.get(key)).values()));
        pendingKeys.stream()
                .findAny()
                .ifPresent(key -> difference = String.format(
                        Locale.ROOT, "%d keys differ, such as %s", pendingKeys.size(), replicas.get(key)));
    }

    void addFailedPoll(String reason) {
        difference = reason;
    }

    private boolean hasConverged(Key key, Collection<Optional<DumpEntry>> replicas) {
        // A purged tombstone equals any other. Two values are equal only with the same version and checksum.
        long distinctCount = replicas.stream()
                .map(replica -> replica.filter(entry -> !entry.tombstone())
                        .map(entry -> Map.entry(entry.version(), entry.valueChecksum())))
                .distinct()
                .count();
        if (distinctCount == 1) {
            return true;
        }
        List<Version> versions = replicas.stream()
                .flatMap(Optional::stream)
                .map(DumpEntry::version)
                .sorted()
                .toList();
        Version target = targets.computeIfAbsent(key, _ -> versions.getLast());
        return versions.size() == replicas.size()
                && !versions.getFirst().equals(versions.getLast())
                && !target.isNewerThan(versions.getFirst());
    }
}
