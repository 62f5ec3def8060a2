package io.causalkv.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Named objects, each of which appears atomically and durably. Names have {@code /} as their separator. Thread-safe.
 *
 * <p>A failure that a retry is unlikely to cure is a {@link StoreRefusedException}.
 */
public interface ObjectStore extends ObjectSink, AutoCloseable {
    record Entry(String name, long byteCount) {}

    /** The bytes of an object, which {@code opener} reads from the start at each call. */
    record Contents(long byteCount, StoreCall<InputStream> opener) {
        static Contents of(byte[] bytes) {
            return new Contents(bytes.length, () -> new ByteArrayInputStream(bytes));
        }
    }

    /** A part of a listing. {@code next} is null after the last. */
    record Page(List<Entry> entries, @Nullable StoreCall<Page> next) {}

    /** With {@code onlyIfAbsent}, it returns false and changes nothing if the object exists. */
    boolean putContents(String name, Contents contents, boolean onlyIfAbsent) throws IOException;

    @Override
    default void putObject(String name, byte[] contents) throws IOException {
        putContents(name, Contents.of(contents), false);
    }

    @Override
    default void putFile(String name, Path file) throws IOException {
        putContents(name, new Contents(Files.size(file), () -> Files.newInputStream(file)), false);
    }

    /** Returns false, and changes nothing, if the object exists. A repeated attempt may find its own object. */
    default boolean putIfAbsent(String name, byte[] contents) throws IOException {
        return putContents(name, Contents.of(contents), true);
    }

    /** Throws a {@link MissingObjectException} if the object does not exist. */
    InputStream openObject(String name) throws IOException;

    /** Begins to list all objects below {@code directory}. */
    Page listFirstPage(String directory) throws IOException;

    /** Returns all objects below {@code directory}. The stream throws {@link UncheckedIOException}. */
    default Stream<Entry> listObjects(String directory) throws IOException {
        return Stream.iterate(listFirstPage(directory), Objects::nonNull, ObjectStore::readNextPage)
                .flatMap(page -> page.entries.stream());
    }

    /** Returns a normalized URL, which no other store has. */
    String getUrl();

    /** Returns the URL of an object, for messages. */
    String describeObject(String name);

    @Override
    void close();

    private static @Nullable Page readNextPage(Page page) {
        try {
            return page.next == null ? null : page.next.call();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
