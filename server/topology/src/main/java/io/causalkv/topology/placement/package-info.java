/** Assigns replicas to nodes, and reports what an assignment survives. */
@NullMarked
package io.causalkv.topology.placement;

import org.jspecify.annotations.NullMarked;
