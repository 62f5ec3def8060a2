package io.causalkv.protocol.host;

import io.causalkv.core.context.Context;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of the site pasts that a lease grantor logs, outside the data volume. A client without a token brings no
 * evidence of a rollback, so this copy must, when the volume is an old image that no reachable peer can expose.
 */
public interface SiteContextMirror {
    SiteContextMirror NONE = new SiteContextMirror() {
        @Override
        public @Nullable Context findPast(int siteId) {
            return null;
        }

        @Override
        public void savePast(int siteId, Context past, Runnable onSaved) {
            onSaved.run();
        }
    };

    /** Returns the durable copy, from this start or an earlier one, or null if there is none. */
    @Nullable
    Context findPast(int siteId);

    /** Replaces the copy. {@code onSaved} runs on the node's thread once it is durable or, if it cannot be written, once the previous one is gone. */
    void savePast(int siteId, Context past, Runnable onSaved);
}
