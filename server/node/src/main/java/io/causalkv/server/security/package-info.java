/** TLS, users and their rights. */
@NullMarked
package io.causalkv.server.security;

import org.jspecify.annotations.NullMarked;
