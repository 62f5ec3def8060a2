/** Reading a node's shards at one position while it serves. */
@NullMarked
package io.causalkv.protocol.backup;

import org.jspecify.annotations.NullMarked;
