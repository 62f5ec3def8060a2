package io.causalkv.bench.load;

import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/** What a session does after an operation has been recorded. It may be called before the operation's method returns. */
@FunctionalInterface
interface Completion {
    /** {@code version} is the one that a write saved or a get returned. It is null after any other outcome. */
    void handleCompletion(UserSession session, @Nullable Version version);
}
