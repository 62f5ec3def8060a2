/** Checks of the store's guarantees against global knowledge, never against the store's own metadata. */
@NullMarked
package io.causalkv.simulator.oracle;

import org.jspecify.annotations.NullMarked;
