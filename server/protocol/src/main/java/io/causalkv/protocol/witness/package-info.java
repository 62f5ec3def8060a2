/**
 * Keeps a shard readable when one replica returns just as all others fail. While a replica is down, the others tell a
 * node in another failure group, the <em>witness</em>, which partitions change. The returning replica then serves the rest.
 * All of this is in memory only: without it, the replica refuses the shard until a peer returns.
 */
@NullMarked
package io.causalkv.protocol.witness;

import org.jspecify.annotations.NullMarked;
