/** Times each operation of the public client API by value size and key distribution. */
@NullMarked
package io.causalkv.bench.matrix;

import org.jspecify.annotations.NullMarked;
