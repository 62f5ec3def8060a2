package io.causalkv.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Splits lists so that no message or log record is much larger than its largest value. */
public final class Batches {
    public static final int RECORD_BYTES = 1 << 20;

    private Batches() {}

    /** Returns nonempty sublists, each of which ends with the element that takes it to {@code batchBytes}. */
    public static <T> List<List<T>> splitBySize(List<T> elements, ToLongFunction<T> getByteCount, int batchBytes) {
        var batches = new ArrayList<List<T>>();
        int start = 0;
        long byteCount = 0;
        for (int index = 0; index < elements.size(); index++) {
            byteCount += getByteCount.applyAsLong(elements.get(index));
            if (byteCount >= batchBytes || index == elements.size() - 1) {
                batches.add(List.copyOf(elements.subList(start, index + 1)));
                start = index + 1;
                byteCount = 0;
            }
        }
        return batches;
    }
}
