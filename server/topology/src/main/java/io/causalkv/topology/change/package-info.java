/** Plans online topology changes and turns them into sequences of maps. Deterministic, with no I/O. */
@NullMarked
package io.causalkv.topology.change;

import org.jspecify.annotations.NullMarked;
