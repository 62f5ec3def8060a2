/** The certificate authorities that a client or a node trusts, and the connections that depend on them. */
@NullMarked
package io.causalkv.client.tls;

import org.jspecify.annotations.NullMarked;
