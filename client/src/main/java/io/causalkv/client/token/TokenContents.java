package io.causalkv.client.token;

import io.causalkv.core.context.Context;

/**
 * The fields of a token.
 *
 * @param versionFloor the timestamp of an indeterminate write that is above the context, or 0
 * @param startMicros see {@link io.causalkv.client.engine.SessionState#getStartMicros}
 */
public record TokenContents(int clusterId, Context context, long versionFloor, long startMicros, boolean signed) {}
