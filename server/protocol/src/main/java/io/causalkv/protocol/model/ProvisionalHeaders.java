package io.causalkv.protocol.model;

import io.causalkv.core.PartitionHeader;
import java.util.Objects;

/**
 * The request for an imported header that its command will confirm. Its origin stores {@link PartitionHeader#UNCONFIRMED_EXPIRY} in place
 * of the expiry. The command of release 0.4.0 confirms nothing, and its requests lack the flag, which is a complemented {@code clearedThrough}.
 */
public final class ProvisionalHeaders {
    private ProvisionalHeaders() {}

    public static byte[] encodeRequest(PartitionHeader header) {
        return Objects.requireNonNull(
                PartitionHeader.encodeHeader(~Math.max(0, header.clearedThrough()), header.expiry()));
    }

    public static boolean hasFlag(PartitionHeader requested) {
        return requested.clearedThrough() < 0;
    }

    public static PartitionHeader removeFlag(PartitionHeader requested) {
        return hasFlag(requested)
                ? new PartitionHeader(~requested.clearedThrough(), requested.expiry(), requested.writeTime())
                : requested;
    }
}
