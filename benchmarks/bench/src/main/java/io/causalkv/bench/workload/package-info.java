/** The workload file format. */
@NullMarked
package io.causalkv.bench.workload;

import org.jspecify.annotations.NullMarked;
