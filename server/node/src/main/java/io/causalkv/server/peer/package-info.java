/** Connections between nodes. */
@NullMarked
package io.causalkv.server.peer;

import org.jspecify.annotations.NullMarked;
