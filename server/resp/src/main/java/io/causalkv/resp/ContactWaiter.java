package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;

/** Repeats an attempt to write while it needs a later {@link ClientPresence contact time}, and finally refuses the command. */
final class ContactWaiter {
    private static final long POLL_MILLIS = 20;

    /** Allows for the start of the read-ahead, and for reading the socket to its end. */
    private static final int MAX_POLL_COUNT = 75;

    static final Failure UNORDERED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the client may have left and written the key again: it has closed its side of the"
                    + " connection, or its pipeline exceeds the node's buffers");

    private final Execution execution;
    private final Runnable attempt;
    private int pollCount;

    ContactWaiter(Execution execution, Runnable attempt) {
        this.execution = execution;
        this.attempt = attempt;
    }

    /** As {@link #awaitContact}, after a key was found changed since the contact time. */
    void awaitLaterContactTime() {
        if (execution.getPresence().hasHalfClosed()) {
            execution.finishWithFailure(UNORDERED);
        } else {
            awaitContact();
        }
    }

    /** Any reply shows whether the client is present, so only the oldest command is refused. */
    void awaitContact() {
        ClientPresence presence = execution.getPresence();
        if (presence.isReset() || (execution.isNextToReply() && ++pollCount > MAX_POLL_COUNT)) {
            execution.finishWithFailure(UNORDERED);
            return;
        }
        if (pollCount == 2 && presence.needsProbe()) {
            execution.sendProbe();
        }
        execution.reportContactWait();
        execution.scheduleStep(attempt, POLL_MILLIS);
    }
}
