/** Simulated time, randomness, tracing and counters. One thread runs a whole simulation. */
@NullMarked
package io.causalkv.simulator.runtime;

import org.jspecify.annotations.NullMarked;
