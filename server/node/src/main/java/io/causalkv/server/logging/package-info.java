/** The log of a process on standard error. */
@NullMarked
package io.causalkv.server.logging;

import org.jspecify.annotations.NullMarked;
