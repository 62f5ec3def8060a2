/** What the log and the store share: the disk, background threads, native memory and metrics. */
@NullMarked
package io.causalkv.storage.io;

import org.jspecify.annotations.NullMarked;
