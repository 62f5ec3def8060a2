/** Relay, catch-up, and the return of a node whose disk is old or empty. */
@NullMarked
package io.causalkv.protocol.recovery;

import org.jspecify.annotations.NullMarked;
