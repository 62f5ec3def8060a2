/** Takes a backup of a running cluster, restores one, and imports and exports JSON Lines. */
@NullMarked
package io.causalkv.backup;

import org.jspecify.annotations.NullMarked;
