/** What generators and the collector derive from a workload and a cluster map before a run. */
@NullMarked
package io.causalkv.bench.plan;

import org.jspecify.annotations.NullMarked;
