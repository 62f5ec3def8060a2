/** The off-heap, write-back row cache. Only the event loop modifies it. */
@NullMarked
package io.causalkv.storage.cache;

import org.jspecify.annotations.NullMarked;
