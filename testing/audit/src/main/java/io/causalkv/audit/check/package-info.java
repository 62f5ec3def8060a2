/** Judges a recorded history. Nothing here uses the store's own metadata, other than versions. */
@NullMarked
package io.causalkv.audit.check;

import org.jspecify.annotations.NullMarked;
