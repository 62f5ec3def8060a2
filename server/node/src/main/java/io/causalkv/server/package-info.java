/** The node process: hosts the protocol on one event loop, with real sockets, clocks and disks. */
@NullMarked
package io.causalkv.server;

import org.jspecify.annotations.NullMarked;
