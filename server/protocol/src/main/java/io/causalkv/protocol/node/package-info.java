/** What all parts of a node share: its clock, its knowledge of its peers, and its host. */
@NullMarked
package io.causalkv.protocol.node;

import org.jspecify.annotations.NullMarked;
