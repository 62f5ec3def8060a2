package io.causalkv.backup.store;

import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Passes every call of {@code store}, and of its streams and pages, through {@code runner}. */
record TimeLimitedStore(ObjectStore store, CallRunner runner) implements ObjectStore {
    /** One call reads this much. */
    private static final int CHUNK_BYTES = 1 << 20;

    @Override
    public boolean putContents(String name, Contents contents, boolean onlyIfAbsent) throws IOException {
        return runCall(
                "write",
                name,
                onProgress -> store.putContents(
                        name,
                        new Contents(
                                contents.byteCount(),
                                () -> new ProgressStream(contents.opener().call(), onProgress)),
                        onlyIfAbsent));
    }

    @Override
    public InputStream openObject(String name) throws IOException {
        return new ObjectStream(name, runCall("read", name, _ -> store.openObject(name)));
    }

    @Override
    public Page listFirstPage(String directory) throws IOException {
        return readPage(directory, () -> store.listFirstPage(directory));
    }

    @Override
    public void deleteObject(String name) throws IOException {
        runCall("delete", name, _ -> {
            store.deleteObject(name);
            return true;
        });
    }

    @Override
    public String getUrl() {
        return store.getUrl();
    }

    @Override
    public String describeObject(String name) {
        return store.describeObject(name);
    }

    @Override
    public void close() {
        store.close();
    }

    private Page readPage(String directory, StoreCall<Page> call) throws IOException {
        Page page = runCall("list", directory, _ -> call.call());
        StoreCall<Page> next = page.next();
        return new Page(page.entries(), next == null ? null : () -> readPage(directory, next));
    }

    private <T> T runCall(String verb, String name, CallRunner.ProgressingCall<T> call) throws IOException {
        return runner.repeatCall(() -> runner.runCall(verb + " " + describeObject(name), call));
    }

    private static final class ProgressStream extends FilterInputStream {
        private final Runnable onProgress;

        ProgressStream(InputStream input, Runnable onProgress) {
            super(input);
            this.onProgress = onProgress;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            onProgress.run();
            return super.read(bytes, offset, length);
        }
    }

    /** After a failure it opens the object again. Its checksum exposes an object that has been replaced meanwhile. */
    private final class ObjectStream extends InputStream {
        private final String name;
        private final String description;

        /** Null while a call has it. An abandoned call closes it. */
        private @Nullable InputStream source;

        private ByteBuffer chunk = ByteBuffer.allocate(0);
        private long nextOffset;
        private boolean isAtEnd;

        ObjectStream(String name, InputStream source) {
            this.name = name;
            this.source = source;
            description = "read " + describeObject(name);
        }

        @Override
        public int read() throws IOException {
            return fillChunk() ? chunk.get() & 0xFF : -1;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (length > 0 && !fillChunk()) {
                return -1;
            }
            int count = Math.min(length, chunk.remaining());
            chunk.get(bytes, offset, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            InputStream open = source;
            source = null;
            if (open != null) {
                runner.runCall(description, _ -> {
                    open.close();
                    return true;
                });
            }
        }

        private boolean fillChunk() throws IOException {
            if (!chunk.hasRemaining() && !isAtEnd) {
                Chunk read = runner.repeatCall(() -> {
                    InputStream open = source;
                    long offset = nextOffset;
                    source = null;
                    return runner.runCall(description, onProgress -> readChunk(open, offset, onProgress));
                });
                source = read.source;
                chunk = ByteBuffer.wrap(read.bytes);
                nextOffset += read.bytes.length;
                isAtEnd = read.bytes.length < CHUNK_BYTES;
            }
            return chunk.hasRemaining();
        }

        private Chunk readChunk(@Nullable InputStream open, long offset, Runnable onProgress) throws IOException {
            InputStream input = open != null ? open : store.openObject(name);
            try {
                var reported = new ProgressStream(input, onProgress);
                for (long skipped = open != null ? offset : 0; skipped < offset; skipped += CHUNK_BYTES) {
                    reported.skipNBytes(CHUNK_BYTES);
                    onProgress.run();
                }
                return new Chunk(input, reported.readNBytes(CHUNK_BYTES));
            } catch (IOException e) {
                input.close();
                throw new IOException("cannot " + description + ": " + e.getMessage(), e);
            }
        }
    }

    private record Chunk(InputStream source, byte[] bytes) implements Closeable {
        @Override
        public void close() throws IOException {
            source.close();
        }
    }
}
