package io.causalkv.protocol.message;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Dot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A settled version.
 *
 * @param value null for a tombstone
 * @param position the frontier, truncated at this position, covers the write and its dependencies
 * @param residualDots dependencies that no reachable replica held when the version settled; almost always empty
 */
public record Row(Key key, Version version, byte @Nullable [] value, long position, List<Dot> residualDots) {
    public boolean isTombstone() {
        return value == null;
    }

    /** Returns the approximate encoded size. */
    public int getByteCount() {
        return 32 + key.getEncoded().length + (value == null ? 0 : value.length) + 28 * residualDots.size();
    }
}
