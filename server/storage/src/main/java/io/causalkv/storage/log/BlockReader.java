package io.causalkv.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The read call of the log's recovery. Tests replace it to emulate unreadable sectors. */
public interface BlockReader {
    BlockReader DEVICE = (_, channel, target, offset) -> channel.read(target, offset);

    /** As {@link FileChannel#read(ByteBuffer, long)}, where {@code channel} is open on {@code file}. */
    int readBlocks(Path file, FileChannel channel, ByteBuffer target, long offset) throws IOException;
}
