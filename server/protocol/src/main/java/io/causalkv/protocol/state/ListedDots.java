package io.causalkv.protocol.state;

import io.causalkv.core.Locator;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.SortKeyDigest;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

    private final List<Dot> dots;
    private final Long2ObjectOpenHashMap<Partition> partitions = new Long2ObjectOpenHashMap<>();

    private ListedDots(List<Dot> dots) {
        this.dots = dots;
        for (Dot dot : dots) {
            partitions
                    .computeIfAbsent(Locator.toPartition(dot.locator()), _ -> new Partition())
                    .dots
                    .add(dot);
        }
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
        var united = new ArrayList<>(dots);
        united.addAll(added);
        return new ListedDots(united);
    }

    List<Dot> getDots() {
        return dots;
    }

    /** Returns at least the series whose locators equal {@code locator} in the bits of {@code locatorMask}. */
    public List<Series> getSeries(long locator, long locatorMask) {
        return Locator.toPartition(~locatorMask) == 0
                ? getSeries(locator)
                : partitions.values().stream()
                        .flatMap(partition -> partition.getSeries().stream())
                        .toList();
    }

    /** Returns the series in the partition of {@code locator}. */
    public List<Series> getSeries(long locator) {
        Partition partition = dots.isEmpty() ? null : partitions.get(Locator.toPartition(locator));
        return partition == null ? List.of() : partition.getSeries();
    }
}
