/** The simulated network, disks, clocks and processes on which nodes and clients run. */
@NullMarked
package io.causalkv.simulator.host;

import org.jspecify.annotations.NullMarked;
