/** The merge of all surviving copies of a lost shard, and the acceptance that ends it. {@link ShardMerge} has the steps. */
@NullMarked
package io.causalkv.protocol.merge;

import org.jspecify.annotations.NullMarked;
