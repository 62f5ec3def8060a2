package io.causalkv.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A node of a local cluster, as {@code cluster status} shows it.
 *
 * @param pid null if the node has no process
 */
public record NodeInfo(
        int id,
        String site,
        int index,
        @Nullable Integer pid,
        State state,
        String host,
        int port,
        int respPort,
        int httpPort,
        String dataDirectory,
        String logFile) {
    /** The state of a node's process. */
    public enum State {
        RUNNING,
        PAUSED,
        /** Under a power loss: the process exists, suspended, so that its peers get no connection reset. */
        POWERED_OFF,
        STOPPED;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
