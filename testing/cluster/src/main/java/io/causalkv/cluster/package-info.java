/** Runs a cluster as processes on one Linux machine, injects faults into it, and configures clusters of many hosts. */
@NullMarked
package io.causalkv.cluster;

import org.jspecify.annotations.NullMarked;
