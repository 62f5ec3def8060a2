package io.causalkv.backup.store;

import java.io.IOException;
import java.nio.file.Path;

/** Creates or replaces objects. */
public interface ObjectSink {
    void putObject(String name, byte[] contents) throws IOException;

    void putFile(String name, Path file) throws IOException;
}
