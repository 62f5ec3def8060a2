package io.causalkv.simulator.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A reproducible random source. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom source;

    public SeededRandom(long seed) {
        source = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return source.nextLong();
    }

    /** Returns an independent source, whose use does not shift the draws of this one. */
    public SeededRandom splitSource() {
        return new SeededRandom(nextLong());
    }

    public boolean drawChance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** Returns a value from {@code min} to {@code max}, both inclusive. */
    public long drawBetween(long min, long max) {
        return nextLong(min, max + 1);
    }

    @SafeVarargs
    public final <T> T drawOne(T... choices) {
        return choices[nextInt(choices.length)];
    }

    public <T> T drawElement(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    /** Returns {@code count} distinct elements, or all if there are fewer, in random order. */
    public <T> List<T> drawSample(Collection<T> choices, int count) {
        var shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, this);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }
}
