/** The binding for the Yahoo! Cloud Serving Benchmark (YCSB). */
@NullMarked
package io.causalkv.ycsb;

import org.jspecify.annotations.NullMarked;
