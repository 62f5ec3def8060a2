package io.causalkv.backup.file;

import java.io.IOException;

/** Receives items one by one. */
@FunctionalInterface
public interface ItemConsumer {
    void acceptItem(Item item) throws IOException;
}
