/** Transactions on one partition: what a client requests, and the pure function that evaluates it. */
@NullMarked
package io.causalkv.core.transaction;

import org.jspecify.annotations.NullMarked;
