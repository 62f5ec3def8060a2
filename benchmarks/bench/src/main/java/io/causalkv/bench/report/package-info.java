/** The result of a run, as data, as text and as HTML. */
@NullMarked
package io.causalkv.bench.report;

import org.jspecify.annotations.NullMarked;
