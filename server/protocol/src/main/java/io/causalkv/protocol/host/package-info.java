/**
 * The interfaces that a host (the server or the simulator) implements. The protocol calls them on one thread, and the
 * host runs every callback on that thread, later: never from within the call that received it.
 */
@NullMarked
package io.causalkv.protocol.host;

import org.jspecify.annotations.NullMarked;
