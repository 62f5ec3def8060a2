/** The version store, which combines the row cache and the engine. */
@NullMarked
package io.causalkv.storage.store;

import org.jspecify.annotations.NullMarked;
