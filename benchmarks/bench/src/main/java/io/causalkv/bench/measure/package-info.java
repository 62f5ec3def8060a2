/** Counters and histograms that threads and machines record separately and merge. */
@NullMarked
package io.causalkv.bench.measure;

import org.jspecify.annotations.NullMarked;
