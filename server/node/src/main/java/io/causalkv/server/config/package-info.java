/** The node configuration file. */
@NullMarked
package io.causalkv.server.config;

import org.jspecify.annotations.NullMarked;
