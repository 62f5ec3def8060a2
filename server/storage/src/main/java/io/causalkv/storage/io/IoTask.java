package io.causalkv.storage.io;

import java.io.IOException;

/** A blocking operation. */
@FunctionalInterface
public interface IoTask {
    void run() throws IOException;
}
