package io.causalkv.backup.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure that needs an operator, such as wrong credentials, a full store or a damaged object. */
public class StoreRefusedException extends IOException {
    private static final long serialVersionUID = 1;

    public StoreRefusedException(String message) {
        super(message);
    }

    public StoreRefusedException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
