/** The failure model of a cluster: sites, failure groups, round trips and keyspace policies. */
@NullMarked
package io.causalkv.topology;

import org.jspecify.annotations.NullMarked;
