/** The counters of the event loop. */
@NullMarked
package io.causalkv.server.metrics;

import org.jspecify.annotations.NullMarked;
