/** The long-running work that a command gives to nodes, at both ends of the connection. */
@NullMarked
package io.causalkv.backup.task;

import org.jspecify.annotations.NullMarked;
