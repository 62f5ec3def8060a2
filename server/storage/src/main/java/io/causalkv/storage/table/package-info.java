/**
 * Point reads of RocksDB's table files with batched asynchronous I/O, which RocksDB's Java binding lacks. Whatever this
 * package does not fully understand is left to RocksDB. See journal/cold-reads.md.
 */
@NullMarked
package io.causalkv.storage.table;

import org.jspecify.annotations.NullMarked;
