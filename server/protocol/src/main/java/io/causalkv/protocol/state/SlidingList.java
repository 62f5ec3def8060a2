package io.causalkv.protocol.state;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sorted list that is cheap to extend near its end and to shorten near its start. The sort keys have an array of
 * their own, so that a search does not load the elements into the processor's cache.
 */
final class SlidingList<T> {
    private @Nullable Object[] elements = new Object[1];
    private long[] sortKeys = new long[1];
    private int start;
    private int end;

    int size() {
        return end - start;
    }

    @SuppressWarnings("unchecked")
    T get(int index) {
        return (T) Objects.requireNonNull(elements[start + index]);
    }

    long getSortKey(int index) {
        return sortKeys[start + index];
    }

    /** Inserts {@code element}. The caller chooses an {@code index} that keeps the sort keys ascending. */
    void insert(int index, long sortKey, T element) {
        if (end == elements.length) {
            int size = size();
            elements = Arrays.copyOfRange(elements, start, start + 2 * size + 2);
            sortKeys = Arrays.copyOfRange(sortKeys, start, start + 2 * size + 2);
            start = 0;
            end = size;
        }
        moveElements(start + index, start + index + 1, size() - index);
        elements[start + index] = element;
        sortKeys[start + index] = sortKey;
        end++;
    }

    void remove(int index) {
        if (index <= size() / 2) {
            moveElements(start, start + 1, index);
            elements[start++] = null;
        } else {
            moveElements(start + index + 1, start + index, size() - index - 1);
            elements[--end] = null;
        }
    }

    /** Returns the first index whose sort key is above {@code value}, or the size. */
    int findFirstAbove(long value) {
        int low = start;
        int high = end;
        // Most searches end near the newest element, so the range first shrinks from there.
        for (int step = 1; high - step >= low; step *= 4) {
            if (sortKeys[high - step] <= value) {
                low = high - step + 1;
                break;
            }
            high -= step;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sortKeys[middle] > value) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low - start;
    }

    private void moveElements(int sourceIndex, int targetIndex, int count) {
        if (count > 0) {
            System.arraycopy(elements, sourceIndex, elements, targetIndex, count);
            System.arraycopy(sortKeys, sourceIndex, sortKeys, targetIndex, count);
        }
    }
}
