package io.causalkv.client.token;

import io.causalkv.core.context.Context;

/**
 * The fields of a token.
 *
 * @param versionFloor the highest timestamp of the session's indeterminate writes, or 0
 * @param startMicros see {@link io.causalkv.client.engine.SessionState#getStartMicros}
 */
public record TokenContents(int clusterId, Context context, long versionFloor, long startMicros, boolean signed) {}
