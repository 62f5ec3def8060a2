/** Buyers who compete for stock counters beside a workload's other load, and the check of their sales. */
@NullMarked
package io.causalkv.bench.checkout;

import org.jspecify.annotations.NullMarked;
