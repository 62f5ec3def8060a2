package io.causalkv.client.model;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a read found under one key.
 *
 * @param version the version of the value or of the deletion; null if the replica has neither
 * @param value null if the key is absent, deleted or expired
 * @param expiry that of {@code version} in microseconds of cluster time, or {@link Versioned#NO_EXPIRY}
 */
@SuppressWarnings("ArrayRecordComponent")
public record ReadResult(Key key, @Nullable Version version, byte @Nullable [] value, long expiry) {
    public ReadResult(Key key, @Nullable Version version, byte @Nullable [] value) {
        this(key, version, value, Versioned.NO_EXPIRY);
    }

    /** Returns the result for what a transaction has read under {@code key}. */
    public static ReadResult of(Key key, @Nullable Versioned item) {
        return item == null
                ? new ReadResult(key, null, null)
                : new ReadResult(key, item.version(), item.value(), item.expiry());
    }

    /** Returns the cluster time at which the value expires, or an empty result if it is permanent or absent. */
    public Optional<Instant> getExpiryTime() {
        return value == null || expiry == Versioned.NO_EXPIRY
                ? Optional.empty()
                : Optional.of(Instant.EPOCH.plus(expiry, ChronoUnit.MICROS));
    }

    public boolean isFound() {
        return value != null;
    }

    /** Returns the value decoded as UTF-8, or null if the key is absent or deleted. */
    public @Nullable String getText() {
        return value == null ? null : new String(value, StandardCharsets.UTF_8);
    }

    /** Returns the heap that {@code results} take, each with its own copy of its partition's key. */
    public static long countBytes(List<ReadResult> results) {
        long byteCount = 0;
        for (ReadResult result : results) {
            byteCount += Limits.computeItemBytes(
                    result.key.getEncoded().length, result.value == null ? 0 : result.value.length);
        }
        return byteCount;
    }
}
