package io.causalkv.backup.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Turns versions that arrive in any order into one part of a backup. */
public final class PartBuilder {
    private final String name;
    private final Path file;
    private final ItemSorter sorter;
    private final Set<String> homes = new TreeSet<>();
    private final Set<String> keyspaces = new TreeSet<>();
    private long itemCount;

    /** It creates {@code file}, and temporary files whose names begin with that name. */
    PartBuilder(String name, Path file, long maxBufferedBytes) {
        this.name = name;
        this.file = file;
        sorter = new ItemSorter(file, maxBufferedBytes);
    }

    public void addItem(Item item) throws IOException {
        sorter.addItem(item);
    }

    /** Writes the newest version of each key, even if that is a tombstone, and makes the file durable. */
    public Manifest.Part finishPart() throws IOException {
        try (var writer = new ItemFileWriter(file)) {
            sorter.drainItems(item -> {
                writer.writeItem(item);
                if (item.value() != null) {
                    countItem(item);
                }
            });
            writer.finishFile();
        }
        PrivateFiles.syncFile(file);
        return new Manifest.Part(
                name, itemCount, Files.size(file), BackupDirectory.computeSha256(file), List.copyOf(homes));
    }

    /** Returns the keyspaces of the finished part's items. */
    public Set<String> getKeyspaces() {
        return keyspaces;
    }

    private void countItem(Item item) {
        itemCount++;
        keyspaces.add(item.key().getKeyspace());
        String home = item.key().getHome();
        if (home != null) {
            homes.add(home);
        }
    }
}
