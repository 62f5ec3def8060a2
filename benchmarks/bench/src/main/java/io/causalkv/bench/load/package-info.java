/** The load generator: event-loop threads that own sessions, send their requests and record the answers. */
@NullMarked
package io.causalkv.bench.load;

import org.jspecify.annotations.NullMarked;
