/** The messages between nodes and the records of the log, with their encodings. All are immutable. */
@NullMarked
package io.causalkv.protocol.message;

import org.jspecify.annotations.NullMarked;
