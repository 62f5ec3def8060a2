/** Sessions that use the public Java API and the Redis protocol, and record every operation. */
@NullMarked
package io.causalkv.audit.traffic;

import org.jspecify.annotations.NullMarked;
