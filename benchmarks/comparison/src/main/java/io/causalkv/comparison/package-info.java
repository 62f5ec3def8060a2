/** Measures causalkv, Cassandra and MongoDB on the same cores, workload and durability. */
@NullMarked
package io.causalkv.comparison;

import org.jspecify.annotations.NullMarked;
