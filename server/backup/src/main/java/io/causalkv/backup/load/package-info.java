/** Writes a large source into a cluster, in blocks, and resumes after an interruption. */
@NullMarked
package io.causalkv.backup.load;

import org.jspecify.annotations.NullMarked;
