/**
 * Agreement on the results of transactions. Each shard has one Paxos register, whose value is the list of open decisions. A
 * leader gets a decision chosen, publishes it in its stream, and closes it once a quorum has that entry.
 *
 * <p>{@code docs/protocol.md} lists the rules C1, C2, C4, C7 and C8 that the comments name.
 */
@NullMarked
package io.causalkv.protocol.consensus;

import org.jspecify.annotations.NullMarked;
