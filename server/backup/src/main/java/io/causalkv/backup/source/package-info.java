/** The commands through which a backup reads a node, at both ends of the connection. */
@NullMarked
package io.causalkv.backup.source;

import org.jspecify.annotations.NullMarked;
