/** What a node would recover after a crash, and the log records that change it. */
@NullMarked
package io.causalkv.protocol.state;

import org.jspecify.annotations.NullMarked;
