/** The JSON Lines form of a history, which docs/history-format.md specifies. */
@NullMarked
package io.causalkv.checker.format;

import org.jspecify.annotations.NullMarked;
