/** The fault schedule, and the probes that examine the nodes. */
@NullMarked
package io.causalkv.audit.fault;

import org.jspecify.annotations.NullMarked;
