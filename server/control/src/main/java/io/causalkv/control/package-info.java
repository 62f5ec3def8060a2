/**
 * The control plane: a Raft group that stores the cluster map and drives topology changes. No request depends on it.
 */
@NullMarked
package io.causalkv.control;

import org.jspecify.annotations.NullMarked;
