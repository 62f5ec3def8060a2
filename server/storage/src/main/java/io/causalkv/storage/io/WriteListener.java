package io.causalkv.storage.io;

import java.io.IOException;

/** Receives the progress of a long write on the writing thread, and may delay it. */
public interface WriteListener {
    WriteListener NONE = _ -> {};

    void handleWrite(long byteCount) throws IOException;
}
