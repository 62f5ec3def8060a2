package io.causalkv.backup.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.stream.Stream;

/**
 * Named objects, each of which appears atomically and durably. Names have {@code /} as their separator. Thread-safe.
 *
 * <p>A failure that a retry is unlikely to cure is a {@link StoreRefusedException}.
 */
public interface ObjectStore extends ObjectSink, AutoCloseable {
    record Entry(String name, long byteCount) {}

    /** Returns false, and changes nothing, if the object exists. */
    boolean putIfAbsent(String name, byte[] contents) throws IOException;

    /** Throws a {@link MissingObjectException} if the object does not exist. */
    InputStream openObject(String name) throws IOException;

    /** Returns all objects below {@code directory}. The stream must be closed, and throws {@link java.io.UncheckedIOException}. */
    Stream<Entry> listObjects(String directory) throws IOException;

    /** Returns a normalized URL, which no other store has. */
    String getUrl();

    /** Returns the URL of an object, for messages. */
    String describeObject(String name);

    @Override
    void close();
}
