/** Object stores: an S3 bucket or a shared directory. */
@NullMarked
package io.causalkv.backup.store;

import org.jspecify.annotations.NullMarked;
