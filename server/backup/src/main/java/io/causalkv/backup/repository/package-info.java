/** The objects of a repository of incremental backups. */
@NullMarked
package io.causalkv.backup.repository;

import org.jspecify.annotations.NullMarked;
