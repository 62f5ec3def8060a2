/** What an operator sees of a running cluster: metrics, probes, the status page and the explanation of a key. */
@NullMarked
package io.causalkv.monitoring;

import org.jspecify.annotations.NullMarked;
