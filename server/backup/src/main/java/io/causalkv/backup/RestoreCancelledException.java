package io.causalkv.backup;

import io.causalkv.protocol.model.PurgeHold;
import java.io.IOException;

/** The cancellation of a running repository restore has begun, so {@code --resume} would be refused. */
final class RestoreCancelledException extends IOException {
    private static final long serialVersionUID = 1;

    RestoreCancelledException(PurgeHold hold) {
        super(
                hold.isActive()
                        ? "the restore is being cancelled. If that was interrupted, repeat 'causalkv imports cancel "
                                + hold.name() + "'"
                        : "restore " + hold.name() + " was cancelled");
    }
}
