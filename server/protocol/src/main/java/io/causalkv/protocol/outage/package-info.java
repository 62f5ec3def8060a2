/** What keeps contexts small and acknowledged writes visible while an origin is down. */
@NullMarked
package io.causalkv.protocol.outage;

import org.jspecify.annotations.NullMarked;
