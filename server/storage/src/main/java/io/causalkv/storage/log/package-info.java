/** The write-ahead log: frames, recycled segments and the checkpoint file. */
@NullMarked
package io.causalkv.storage.log;

import org.jspecify.annotations.NullMarked;
