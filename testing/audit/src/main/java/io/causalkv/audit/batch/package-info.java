/** Records and checks atomic batches and expiry, under faults that another program injects. */
@NullMarked
package io.causalkv.audit.batch;

import org.jspecify.annotations.NullMarked;
