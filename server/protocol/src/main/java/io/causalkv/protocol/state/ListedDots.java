package io.causalkv.protocol.state;

import io.causalkv.core.Locator;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.SortKeyDigest;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the dots of {@link MissedChanges} or {@link UndecidedGapWrites} by partition and position. A hot key has thousands, and is also read most often, so a read
 * must not visit them all. Its content is immutable.
 */
public final class ListedDots {
    static final ListedDots EMPTY = new ListedDots(List.of());

    /**
     * The dots with one locator, origin and {@link SortKeyDigest#removePosition kind of digest}.
     *
     * @param first the lowest, by which a read rules out most series without a cache miss in {@code ascending}
     */
    public record Series(Dot first, List<Dot> ascending) {
        /** Passes the dots in {@code (afterPosition, lastPosition]} that {@code filter} accepts to {@code visitor}. */
        public void visitDots(long afterPosition, long lastPosition, Predicate<Dot> filter, Consumer<Dot> visitor) {
            visitDescending(afterPosition, lastPosition, filter, visitor, false);
        }

        /** As {@link #visitDots}, but omits a dot if a higher one that it passes differs only in its position. */
        public void visitLatestDots(
                long afterPosition, long lastPosition, Predicate<Dot> filter, Consumer<Dot> visitor) {
            visitDescending(
                    afterPosition, lastPosition, filter, visitor, !SortKeyDigest.dependsOnPosition(first.digest()));
        }

        private void visitDescending(
                long afterPosition,
                long lastPosition,
                Predicate<Dot> filter,
                Consumer<Dot> visitor,
                boolean stopsAtFirst) {
            for (int index = countDotsThrough(lastPosition) - 1;
                    index >= 0 && ascending.get(index).position() > afterPosition;
                    index--) {
                if (filter.test(ascending.get(index))) {
                    visitor.accept(ascending.get(index));
                    if (stopsAtFirst) {
                        return;
                    }
                }
            }
        }

        private int countDotsThrough(long position) {
            int lowIndex = 0;
            int highIndex = ascending.size();
            while (lowIndex < highIndex) {
                int index = (lowIndex + highIndex) >>> 1;
                if (ascending.get(index).position() > position) {
                    highIndex = index;
                } else {
                    lowIndex = index + 1;
                }
            }
            return lowIndex;
        }
    }

    /** Most partitions are never read, so each is sorted on demand. */
    private static final class Partition {
        private final List<Dot> dots = new ArrayList<>(1);
        private @Nullable List<Series> series;

        List<Series> getSeries() {
            if (series == null) {
                dots.sort(ListedDots::compareDots);
                series = new ArrayList<>(1);
                int startIndex = 0;
                for (int index = 1; index <= dots.size(); index++) {
                    if (index == dots.size() || compareSeries(dots.get(startIndex), dots.get(index)) != 0) {
                        series.add(new Series(dots.get(startIndex), dots.subList(startIndex, index)));
                        startIndex = index;
                    }
                }
            }
            return series;
        }
    }

    /** One index for each call of {@link #addDots}, so that an addition takes no time for the earlier dots. */
    private final List<Long2ObjectOpenHashMap<Partition>> layers;

    private ListedDots(List<Long2ObjectOpenHashMap<Partition>> layers) {
        this.layers = layers;
    }

    private static int compareDots(Dot left, Dot right) {
        int order = compareSeries(left, right);
        return order != 0 ? order : Long.compare(left.position(), right.position());
    }

    private static int compareSeries(Dot left, Dot right) {
        if (left.locator() != right.locator()) {
            return Long.compare(left.locator(), right.locator());
        }
        return left.origin() != right.origin()
                ? Integer.compare(left.origin(), right.origin())
                : Long.compare(
                        SortKeyDigest.removePosition(left.digest()), SortKeyDigest.removePosition(right.digest()));
    }

    ListedDots addDots(List<Dot> added) {
        if (added.isEmpty()) {
            return this;
        }
        var layer = new Long2ObjectOpenHashMap<Partition>();
        for (Dot dot : added) {
            layer.computeIfAbsent(Locator.toPartition(dot.locator()), _ -> new Partition())
                    .dots
                    .add(dot);
        }
        var united = new ArrayList<>(layers);
        united.add(layer);
        return new ListedDots(united);
    }

    /** Returns all dots, in no particular order. */
    List<Dot> listDots() {
        return streamPartitions().flatMap(partition -> partition.dots.stream()).toList();
    }

    /** Returns at least the series whose locators equal {@code locator} in the bits of {@code locatorMask}. */
    public List<Series> getSeries(long locator, long locatorMask) {
        return Locator.toPartition(~locatorMask) == 0
                ? getSeries(locator)
                : streamPartitions()
                        .flatMap(partition -> partition.getSeries().stream())
                        .toList();
    }

    /** Returns the series in the partition of {@code locator}. Each layer has its own. */
    public List<Series> getSeries(long locator) {
        List<Series> found = List.of();
        for (int index = 0; index < layers.size(); index++) {
            Partition partition = layers.get(index).get(Locator.toPartition(locator));
            if (partition != null && found.isEmpty()) {
                found = partition.getSeries();
            } else if (partition != null) {
                found = new ArrayList<>(found);
                found.addAll(partition.getSeries());
            }
        }
        return found;
    }

    private Stream<Partition> streamPartitions() {
        return layers.stream().flatMap(layer -> layer.values().stream());
    }
}
