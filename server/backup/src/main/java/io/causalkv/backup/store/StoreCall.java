package io.causalkv.backup.store;

import java.io.IOException;

/** A blocking call that may be repeated. */
public interface StoreCall<T> {
    T call() throws IOException;
}
