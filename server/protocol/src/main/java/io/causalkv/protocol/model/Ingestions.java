package io.causalkv.protocol.model;

import io.causalkv.core.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The repository restores of a cluster, finished or not. Immutable.
 *
 * <p>Ingested rows have the positions of another cluster, and pass through no stream. A copy or a reader that has reached a position
 * therefore has the rows of a restored keyspace only if that position is above the restore's end.
 */
public final class Ingestions {
    public static final Ingestions NONE = new Ingestions(Stream.empty());

    /** The end of an active ingestion. */
    public static final long UNFINISHED = Long.MAX_VALUE;

    /** The end for a keyspace that was never restored. It is below every position. */
    public static final long NEVER = -1;

    private final List<PurgeHold> holds;
    private final Map<String, Long> endsByKeyspace = new HashMap<>();
    private final long endOfAllKeyspaces;

    /** Selects the ingestions among {@code allHolds}, and merges the states that have one name. */
    public Ingestions(Stream<PurgeHold> allHolds) {
        var holdsByName = new TreeMap<String, PurgeHold>();
        allHolds.filter(PurgeHold::isIngestion)
                .forEach(hold -> holdsByName.merge(hold.name(), hold, PurgeHold::mergeWith));
        holds = List.copyOf(holdsByName.values());
        holds.forEach(
                hold -> hold.ingestedKeyspaces().forEach(name -> endsByKeyspace.merge(name, getEnd(hold), Math::max)));
        endOfAllKeyspaces = findMaxEnd(
                holds.stream().filter(hold -> hold.ingestedKeyspaces().isEmpty()));
    }

    public List<PurgeHold> getHolds() {
        return holds;
    }

    /** Returns the end of the last ingestion into the keyspace of {@code key}, {@link #UNFINISHED} or {@link #NEVER}. */
    public long findEnd(Key key) {
        return endsByKeyspace.isEmpty()
                ? endOfAllKeyspaces
                : Math.max(endOfAllKeyspaces, endsByKeyspace.getOrDefault(key.getKeyspace(), NEVER));
    }

    /** Returns a cancelled ingestion into the keyspace of {@code key}, whose rows only some replicas may have, or null. */
    public @Nullable PurgeHold findCancelledHold(Key key) {
        return holds.stream()
                .filter(hold -> !hold.isActive() && !hold.isFinished() && hold.ingestsKeyspace(key))
                .findFirst()
                .orElse(null);
    }

    /** Returns the highest {@link #findEnd} of any key. */
    public long findLastEnd() {
        return findMaxEnd(holds.stream());
    }

    private static long findMaxEnd(Stream<PurgeHold> holds) {
        return holds.mapToLong(Ingestions::getEnd).max().orElse(NEVER);
    }

    private static long getEnd(PurgeHold hold) {
        return hold.isActive() ? UNFINISHED : hold.endPosition();
    }
}
