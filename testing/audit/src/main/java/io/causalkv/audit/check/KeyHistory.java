package io.causalkv.audit.check;

import io.causalkv.audit.history.Item;
import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes of one key, and which of them each session has observed, by an acknowledgment or by a read. */
final class KeyHistory {
    private static final int NO_SESSION = -1;

    private final Map<Integer, NavigableMap<Integer, Write>> observationsBySession = new HashMap<>();
    private final NavigableMap<Long, Write> acknowledgedByTime = new TreeMap<>();
    /** The deletes that were not rejected, in sequences of which a causal past contains a prefix. */
    private final Map<Integer, List<Write>> deletesBySession = new HashMap<>();

    void addStartedWrite(Write write) {
        if (write.isDelete() && write.item.outcome() != Item.Outcome.REJECTED) {
            int session = write.item.outcome() == Item.Outcome.DISCONNECTED ? NO_SESSION : write.operation.session();
            deletesBySession.computeIfAbsent(session, _ -> new ArrayList<>()).add(write);
        }
    }

    void addAcknowledgedWrite(Write write) {
        acknowledgedByTime.put(write.operation.endMicros(), write);
    }

    void addObservation(int session, int operationCount, Write write) {
        NavigableMap<Integer, Write> observations =
                observationsBySession.computeIfAbsent(session, _ -> new TreeMap<>());
        if (observations.isEmpty() || observations.lastEntry().getValue() != write) {
            observations.put(operationCount, write);
        }
    }

    void removeObservations(int session) {
        observationsBySession.remove(session);
    }

    /** Returns each session's last observation within {@code clock}. A read with that clock may return nothing older. */
    Set<Write> findObservedWrites(int[] clock) {
        Set<Write> writes = new LinkedHashSet<>();
        observationsBySession.forEach((session, observations) -> {
            Map.Entry<Integer, Write> last = observations.floorEntry(clock[session]);
            if (last != null) {
                writes.add(last.getValue());
            }
        });
        return writes;
    }

    /** Returns the writes that were acknowledged before {@code timeMicros}, the latest first. */
    Stream<Write> streamAcknowledgedBefore(long timeMicros) {
        return acknowledgedByTime.headMap(timeMicros, false).descendingMap().values().stream();
    }

    /** Returns the deletes so far that no write of {@code required} supersedes. */
    List<Write> findPossibleDeletes(Collection<Write> required, @Nullable Version reportedVersion) {
        return deletesBySession.values().stream()
                .flatMap(deletes -> deletes.reversed().stream()
                        .takeWhile(delete -> required.stream().noneMatch(write -> write.followsWrite(delete))))
                .filter(delete ->
                        reportedVersion == null || delete.version == null || reportedVersion.equals(delete.version))
                .filter(delete -> required.stream().noneMatch(write -> write.supersedesWrite(delete)))
                .toList();
    }
}
