package io.causalkv.core.map;

import io.causalkv.core.TaggedFields;
import java.util.concurrent.TimeUnit;

/**
 * For how long a keyspace keeps the tombstones and the changed keys that its change feed needs.
 *
 * @param seconds counted back from the purge horizon; 0 if the keyspace has no feed
 * @param generation rises with each decrease of {@code seconds}, after which a cursor cannot rely on its earlier retention
 */
public record FeedRetention(long seconds, long generation) {
    public static final int MAX_HOURS = 24 * 90;
    public static final int SECONDS_PER_HOUR = 3600;

    private static final int SECONDS_TAG = 1;
    private static final int GENERATION_TAG = 2;

    public static FeedRetention fromSettings(TaggedFields settings) {
        return new FeedRetention(settings.getValue(SECONDS_TAG), settings.getValue(GENERATION_TAG));
    }

    /** Returns the settings of a keyspace that asks for {@code seconds}. They are never empty, which would mean no change. */
    public static TaggedFields createSettings(long seconds) {
        return new FeedRetention(seconds, 1).applyTo(TaggedFields.EMPTY);
    }

    /** Returns {@code current} with the retention of {@code requested}, if that has one. */
    public static TaggedFields changeSettings(TaggedFields current, TaggedFields requested) {
        FeedRetention old = fromSettings(current);
        FeedRetention next = fromSettings(requested);
        if (next.generation == 0 || next.seconds == old.seconds) {
            return current;
        }
        return new FeedRetention(next.seconds, Math.max(1, old.generation) + (next.seconds < old.seconds ? 1 : 0))
                .applyTo(current);
    }

    public boolean isEnabled() {
        return seconds > 0;
    }

    public long getHours() {
        return seconds / SECONDS_PER_HOUR;
    }

    public long getMicros() {
        return TimeUnit.SECONDS.toMicros(seconds);
    }

    private TaggedFields applyTo(TaggedFields settings) {
        return settings.withValue(SECONDS_TAG, seconds).withValue(GENERATION_TAG, generation);
    }
}
