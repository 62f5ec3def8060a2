/** Draws the topology, parameters, workload and faults of a seed, and applies them. */
@NullMarked
package io.causalkv.simulator.scenario;

import org.jspecify.annotations.NullMarked;
