package io.causalkv.monitoring;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a site does with Redis commands that have no token. */
public enum SiteSessionState {
    WRITABLE,
    /** Refuses writes, and serves the reads that it safely can. */
    READ_ONLY,
    /** Commands wait for the lease grantors, as they do for a few seconds after a start or a topology change. */
    WAITING,
    /** Refuses reads and writes. */
    REFUSING;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
