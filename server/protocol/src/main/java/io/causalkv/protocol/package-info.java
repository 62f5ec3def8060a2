/** The node's protocol logic. It has no I/O, threads or clock of its own: a host supplies them. */
@NullMarked
package io.causalkv.protocol;

import org.jspecify.annotations.NullMarked;
