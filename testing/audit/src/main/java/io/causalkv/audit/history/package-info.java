/** What the clients sent and received, and which nodes were down meanwhile. */
@NullMarked
package io.causalkv.audit.history;

import org.jspecify.annotations.NullMarked;
