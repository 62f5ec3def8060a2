/** The command by which imports and restores list, begin and end their purge holds, and its client. */
@NullMarked
package io.causalkv.backup.hold;

import org.jspecify.annotations.NullMarked;
