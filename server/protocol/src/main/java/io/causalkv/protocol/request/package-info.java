/** Client requests: the admission of writes, and the guard and gate of reads. */
@NullMarked
package io.causalkv.protocol.request;

import org.jspecify.annotations.NullMarked;
