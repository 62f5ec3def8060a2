/** Evaluates transactions at the leader of a shard, and publishes their decisions as ordinary stream entries. */
@NullMarked
package io.causalkv.protocol.transaction;

import org.jspecify.annotations.NullMarked;
