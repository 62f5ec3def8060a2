/**
 * The site session: one causal past for all clients of a site that carry no token, on whichever node they arrive.
 *
 * <p>A node that serves such clients is a <em>holder</em>. It keeps a copy of the past, under leases from a majority of
 * the site's <em>registrars</em>. A registrar confirms an addition to the past once it has logged it, and every holder
 * of its leases has it. A command starts with the holder's copy, and is answered once a majority has confirmed its
 * result. Two majorities share a registrar, so every command that starts later has that result in its past.
 */
@NullMarked
package io.causalkv.protocol.site;

import org.jspecify.annotations.NullMarked;
