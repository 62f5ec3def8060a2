/** Checks a history for causal convergence, lost writes and divergent replicas, from the clients' view alone. */
@NullMarked
package io.causalkv.checker;

import org.jspecify.annotations.NullMarked;
