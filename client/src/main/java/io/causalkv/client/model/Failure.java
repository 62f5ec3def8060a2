package io.causalkv.client.model;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * The final outcome of a failed operation, after all retries.
 *
 * @param indeterminateVersion the version under which a write may still appear; null for a read, a transaction, and a rejected
 *     write
 * @param isIndeterminate whether the write or transaction may have taken effect, or still may
 */
public record Failure(
        ErrorCode code, String message, @Nullable Version indeterminateVersion, boolean isIndeterminate) {
    public Failure(ErrorCode code, String message, @Nullable Version indeterminateVersion) {
        this(code, message, indeterminateVersion, indeterminateVersion != null);
    }

    public Failure(ErrorCode code, String message) {
        this(code, message, null);
    }
}
