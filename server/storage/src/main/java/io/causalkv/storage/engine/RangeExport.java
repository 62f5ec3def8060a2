package io.causalkv.storage.engine;

import io.causalkv.core.map.LocatorSet;
import org.jspecify.annotations.Nullable;

/**
 * The result of writing a store's rows to a range file.
 *
 * @param file null if there were no rows, and so no file
 * @param endLocator the file has every requested row below it. {@link LocatorSet#NONE} if no row remains
 */
public record RangeExport(@Nullable RangeFile file, long endLocator) {}
