package io.causalkv.client;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Reads pages as a stream is consumed. */
final class Pages {
    private Pages() {}

    /** {@code findCursor} returns what {@code readNext} needs to continue after a page, or null after the last. */
    static <P, C> Stream<P> streamPages(
            Supplier<P> readFirst, Function<P, @Nullable C> findCursor, Function<C, P> readNext) {
        var pages = new Iterator<P>() {
            private @Nullable Supplier<P> reader = readFirst;

            @Override
            public boolean hasNext() {
                return reader != null;
            }

            @Override
            public P next() {
                if (reader == null) {
                    throw new NoSuchElementException();
                }
                P page = reader.get();
                C cursor = findCursor.apply(page);
                reader = cursor == null ? null : () -> readNext.apply(cursor);
                return page;
            }
        };
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(pages, Spliterator.ORDERED), false);
    }
}
