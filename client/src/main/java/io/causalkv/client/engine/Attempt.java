package io.causalkv.client.engine;

import org.jspecify.annotations.Nullable;

/** One request of an operation. It is in flight until its reply arrives, its connection ends or it expires. */
final class Attempt {
    final Operation operation;
    final NodeLink link;
    final long sentMicros;

    /** The latency of the reply if nothing is queued or late. */
    final long expectedMicros;

    /** The request id: a sequence number in the upper half, and the slot in the table of attempts in the lower. */
    long id;

    /** Whether the request was a last resort, or its refusal applies to one too. */
    boolean lastResort;

    /** Whether the node has refused the attempt for a reason that lasts for the outage. */
    boolean lastingRefusal;

    /** The operation's next older attempt in flight. */
    @Nullable
    Attempt previous;

    Attempt(Operation operation, NodeLink link, long sentMicros, long expectedMicros) {
        this.operation = operation;
        this.link = link;
        this.sentMicros = sentMicros;
        this.expectedMicros = expectedMicros;
    }
}
