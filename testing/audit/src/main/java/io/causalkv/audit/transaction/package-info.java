/** Records and checks transactions. */
@NullMarked
package io.causalkv.audit.transaction;

import org.jspecify.annotations.NullMarked;
