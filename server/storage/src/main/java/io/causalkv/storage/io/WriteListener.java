package io.causalkv.storage.io;

import java.io.IOException;

/** Receives the progress of a long write on the writing thread, and may delay it. */
public interface WriteListener {
    WriteListener NONE = _ -> {};

    void handleWrite(long byteCount) throws IOException;

    /** Returns the size of each write to the device. A table is written one at a time, so on a busy disk this sets its rate. */
    default int getChunkBytes() {
        return 2 << 20;
    }
}
