package io.causalkv.protocol.state;

import io.causalkv.core.context.Context;

/**
 * A node's committed writes whose dependencies exceed a cap of the frontier. Only sessions that are past the cap too
 * see them.
 *
 * @param limits the union of the limits of their dependencies
 */
public record HiddenWrites(Context limits, long byteCount) {
    static final HiddenWrites NONE = new HiddenWrites(Context.EMPTY, 0);

    HiddenWrites addWrite(UnsettledWrite write) {
        Context dependencies = write.getEntry().dependencies();
        return new HiddenWrites(
                limits.uniteWith(dependencies.truncateAt(Long.MAX_VALUE).withEpoch(0)),
                byteCount + write.getByteCount());
    }
}
