/** The event loop, and framed byte streams on its sockets. */
@NullMarked
package io.causalkv.server.net;

import org.jspecify.annotations.NullMarked;
