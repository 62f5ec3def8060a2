/** Connections of native clients: admission, scheduling and backpressure. */
@NullMarked
package io.causalkv.server.frontend;

import org.jspecify.annotations.NullMarked;
