/** Records what clients sent and received, in 40 bytes of native memory per row. */
@NullMarked
package io.causalkv.checker.history;

import org.jspecify.annotations.NullMarked;
