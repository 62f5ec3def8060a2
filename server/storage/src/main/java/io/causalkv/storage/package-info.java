/** A node's data directory. {@link io.causalkv.storage.NodeStorage} is the entry point. */
@NullMarked
package io.causalkv.storage;

import org.jspecify.annotations.NullMarked;
