package io.causalkv.protocol.host;

import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.model.RangePiece;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves rows out of and into a {@link VersionStore} as compressed files, which pass through neither the log nor the cache. No
 * callback runs within its call. A failure affects only its file.
 */
public interface RangeFileStore {
    /** Returns whether the store has so many rows that a copy of them should be split into pieces. */
    boolean isLarge();

    /** Divides the first rows of {@code locators}, or all, into at least one piece. */
    void splitLocators(LocatorSet locators, Consumer<List<RangePiece>> callback);

    /** Starts to write a file with the rows that {@link VersionStore#openSortedCursor} would yield now. */
    OutgoingFile exportRows(LocatorSet locators);

    /** Hints whether the node is copying whole shards. A store that is given true may use a format of feature level 5. */
    default void setCopying(boolean value) {}

    /** Lets the store write its files in the formats of feature level 6, from soon after the call. */
    default void enableLevel6() {}

    /** Creates an empty file for the bytes of another store's {@link OutgoingFile}. */
    IncomingFile createFile();

    /** A file to send. It has no bytes if it has no rows. */
    interface OutgoingFile {
        /** Reads up to {@code maxBytes}: none only at the end, and null after a failure. At most one read is in flight. */
        void readBytes(int maxBytes, Consumer<byte @Nullable []> callback);

        /** Deletes the file. The callback of a read in flight may still run. */
        void close();
    }

    /** A file that is being received. At most one operation is in flight. */
    interface IncomingFile {
        void appendBytes(byte[] bytes, Runnable onWritten);

        /** Ends the file, and reports whether it has been written and is intact. */
        void verifyFile(Consumer<Boolean> callback);

        /**
         * Merges the rows of the verified file, after the earlier changes of the store and before the later ones. They are
         * durable, and reads reflect them, once {@code onDurable} gets their count.
         */
        void ingestFile(LongConsumer onDurable);

        /** Deletes the file unless its ingestion has begun. The callback of an operation in flight may still run. */
        void close();
    }
}
