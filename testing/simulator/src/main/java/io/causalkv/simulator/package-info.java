/** Runs seeded simulations of the production protocol and client, and reports their results. */
@NullMarked
package io.causalkv.simulator;

import org.jspecify.annotations.NullMarked;
