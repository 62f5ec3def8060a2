/** The one path by which clients of every port get a connection, memory, and time on the event loop. */
@NullMarked
package io.causalkv.server.admission;

import org.jspecify.annotations.NullMarked;
