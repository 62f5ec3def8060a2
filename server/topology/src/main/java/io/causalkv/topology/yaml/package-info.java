/** Strict reading of YAML files, with errors that name the file, the line and the cause. */
@NullMarked
package io.causalkv.topology.yaml;

import org.jspecify.annotations.NullMarked;
