/** Evidence from the replicas: their contents after a heal, at a refusal and at the end of a run. */
@NullMarked
package io.causalkv.bench.verify;

import org.jspecify.annotations.NullMarked;
