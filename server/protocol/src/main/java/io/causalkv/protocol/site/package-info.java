/**
 * The site session: one causal past for all clients of a site that carry no token, on whichever node they arrive.
 *
 * <p>A node that serves such clients is a <em>holder</em>, and keeps a copy of the past. A command starts once a majority of the
 * site's <em>lease grantors</em> has updated that copy since the command arrived, and is answered once a majority has logged its
 * result. Two majorities share a lease grantor, so every command that arrives later has that result in its past.
 */
@NullMarked
package io.causalkv.protocol.site;

import org.jspecify.annotations.NullMarked;
