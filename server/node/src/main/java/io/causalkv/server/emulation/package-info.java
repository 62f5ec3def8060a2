/** Emulated WAN delays, partitions, clock skew and disk faults. Inactive unless the configuration enables them. */
@NullMarked
package io.causalkv.server.emulation;

import org.jspecify.annotations.NullMarked;
