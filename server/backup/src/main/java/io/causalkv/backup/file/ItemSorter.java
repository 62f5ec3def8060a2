package io.causalkv.backup.file;

import io.causalkv.core.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** An external merge sort that keeps only the newest version of each key. Its memory does not grow with the input. */
final class ItemSorter {
    private static final int MAX_MERGED_RUNS = 32;

    private final Path runPrefix;
    private final long maxBufferedBytes;
    private final List<Item> buffer = new ArrayList<>();
    private final Queue<Path> runs = new ArrayDeque<>();
    private long bufferedBytes;
    private int runCount;

    private record Head(Item item, ItemFileReader reader) {}

    /** Sorted runs are files whose names start with {@code runPrefix}. */
    ItemSorter(Path runPrefix, long maxBufferedBytes) {
        this.runPrefix = runPrefix;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    void addItem(Item item) throws IOException {
        buffer.add(item);
        bufferedBytes += item.getByteCount();
        if (bufferedBytes >= maxBufferedBytes) {
            writeBuffer();
        }
    }

    /** Passes the newest version of each key, tombstones included, in key order, and deletes the runs. */
    void drainItems(ItemConsumer consumer) throws IOException {
        writeBuffer();
        while (runs.size() > MAX_MERGED_RUNS) {
            try (ItemFileWriter writer = createRun()) {
                mergeRuns(MAX_MERGED_RUNS, writer::writeItem);
                writer.finishFile();
            }
        }
        mergeRuns(runs.size(), consumer);
    }

    private void writeBuffer() throws IOException {
        buffer.sort(Item.ORDER);
        try (ItemFileWriter writer = createRun()) {
            for (Item item : buffer) {
                writer.writeItem(item);
            }
            writer.finishFile();
        }
        buffer.clear();
        bufferedBytes = 0;
    }

    private ItemFileWriter createRun() throws IOException {
        Path file = runPrefix.resolveSibling(runPrefix.getFileName() + ".run-" + runCount++);
        runs.add(file);
        return new ItemFileWriter(file);
    }

    /** Merges and deletes the {@code count} oldest runs. */
    private void mergeRuns(int count, ItemConsumer consumer) throws IOException {
        List<ItemFileReader> readers = new ArrayList<>();
        Queue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::item, Item.ORDER));
        try {
            for (int index = 0; index < count; index++) {
                Path file = runs.remove();
                readers.add(new ItemFileReader(file));
                // The open reader keeps the contents until it is closed.
                Files.delete(file);
                advanceReader(readers.getLast(), heads);
            }
            Key previousKey = null;
            while (!heads.isEmpty()) {
                Head head = heads.remove();
                if (!head.item.key().equals(previousKey)) {
                    previousKey = head.item.key();
                    consumer.acceptItem(head.item);
                }
                advanceReader(head.reader, heads);
            }
        } finally {
            for (ItemFileReader reader : readers) {
                reader.close();
            }
        }
    }

    private static void advanceReader(ItemFileReader reader, Queue<Head> heads) throws IOException {
        Item item = reader.readItem();
        if (item != null) {
            heads.add(new Head(item, reader));
        }
    }
}
