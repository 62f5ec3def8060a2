/** A black-box check of the guarantees. It shares no code with the load generator or its history checker. */
@NullMarked
package io.causalkv.audit;

import org.jspecify.annotations.NullMarked;
