/**
 * RESP2 and RESP3 on top of the client engine. Everything runs on the node's event loop, and a connection is a session.
 */
@NullMarked
package io.causalkv.resp;

import org.jspecify.annotations.NullMarked;
