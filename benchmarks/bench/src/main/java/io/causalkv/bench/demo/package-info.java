/** The demo: a buyer's session through the outage of two failure groups, under checked load. */
@NullMarked
package io.causalkv.bench.demo;

import org.jspecify.annotations.NullMarked;
