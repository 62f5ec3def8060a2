/** The files of a backup. */
@NullMarked
package io.causalkv.backup.file;

import org.jspecify.annotations.NullMarked;
