package io.causalkv.server.metrics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A uniform sample of the events of the last {@link #WINDOW_SECONDS}, in constant memory. Each interval of 5 ms keeps one of its
 * events, chosen at random, so a low rate is recorded completely and a high rate costs no more.
 */
public final class RecentSamples<T> {
    public static final int WINDOW_SECONDS = 5;

    private static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int SLOT_COUNT = (int) (TimeUnit.SECONDS.toNanos(WINDOW_SECONDS) / SLOT_NANOS);

    /** A {@code value} that stands for {@code eventCount} events. */
    public record Sample<T>(T value, int eventCount) {}

    private final long[] slotNumbers = new long[SLOT_COUNT];
    private final int[] eventCounts = new int[SLOT_COUNT];
    private final List<@Nullable T> values =
            new ArrayList<@Nullable T>(Collections.<@Nullable T>nCopies(SLOT_COUNT, null));
    private int currentIndex;

    RecentSamples() {
        Arrays.fill(slotNumbers, -1);
    }

    /** Counts an event, and returns whether the caller must pass it to {@link #setSample}. */
    boolean countEvent(long nowNanos) {
        long slotNumber = nowNanos / SLOT_NANOS;
        currentIndex = (int) (slotNumber % SLOT_COUNT);
        if (slotNumbers[currentIndex] != slotNumber) {
            slotNumbers[currentIndex] = slotNumber;
            eventCounts[currentIndex] = 0;
        }
        return ThreadLocalRandom.current().nextInt(++eventCounts[currentIndex]) == 0;
    }

    void setSample(T value) {
        values.set(currentIndex, value);
    }

    List<Sample<T>> listSamples(long nowNanos) {
        var samples = new ArrayList<Sample<T>>();
        for (int index = 0; index < SLOT_COUNT; index++) {
            T value = values.get(index);
            if (value != null && slotNumbers[index] > nowNanos / SLOT_NANOS - SLOT_COUNT) {
                samples.add(new Sample<>(value, eventCounts[index]));
            }
        }
        return samples;
    }
}
