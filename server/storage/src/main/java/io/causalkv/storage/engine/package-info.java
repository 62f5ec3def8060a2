/** The rows on disk, in RocksDB. Everything here blocks, so none of it runs on the event loop. */
@NullMarked
package io.causalkv.storage.engine;

import org.jspecify.annotations.NullMarked;
