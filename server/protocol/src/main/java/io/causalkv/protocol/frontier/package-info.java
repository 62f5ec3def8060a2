/**
 * Computes the frontier: the writes that every live replica holds. Each node reports to one aggregator in its site,
 * and aggregators exchange summaries, so a node's traffic does not grow with the cluster. A wrong result costs a
 * redirect or a refusal, never a stale answer.
 */
@NullMarked
package io.causalkv.protocol.frontier;

import org.jspecify.annotations.NullMarked;
