/** The streams: appending and deciding one's own, and following those of the other replicas. */
@NullMarked
package io.causalkv.protocol.replication;

import org.jspecify.annotations.NullMarked;
