package io.causalkv.protocol.host;

import io.causalkv.core.context.Context;

/**
 * A second copy of the site pasts that a registrar logs, outside the data volume. A client without a token brings no
 * evidence of a rollback, so this copy must, when the volume is an old image that no reachable peer can expose.
 */
public interface SitePastMirror {
    SitePastMirror NONE = new SitePastMirror() {
        @Override
        public Context getPast(int siteId) {
            return Context.EMPTY;
        }

        @Override
        public void savePast(int siteId, Context past, Runnable onSaved) {
            onSaved.run();
        }
    };

    /** Returns what the node's earlier starts have saved, or an empty context. */
    Context getPast(int siteId);

    /** Replaces the copy. {@code onSaved} runs on the node's thread once it is durable, or has failed. */
    void savePast(int siteId, Context past, Runnable onSaved);
}
