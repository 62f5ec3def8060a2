/** Administrative commands: their registry, their payloads and a blocking client. */
@NullMarked
package io.causalkv.server.admin;

import org.jspecify.annotations.NullMarked;
