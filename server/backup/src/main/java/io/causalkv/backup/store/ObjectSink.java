package io.causalkv.backup.store;

import java.io.IOException;
import java.nio.file.Path;

/** Creates, replaces or deletes objects. */
public interface ObjectSink {
    void putObject(String name, byte[] contents) throws IOException;

    void putFile(String name, Path file) throws IOException;

    /** Does nothing if the object does not exist. */
    void deleteObject(String name) throws IOException;
}
