package io.causalkv.storage.table;

/** The position of a block in its file, and its size without the trailer. */
record BlockHandle(long position, long size) {}
