package io.causalkv.backup.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the blocks of all parts of a verified backup by index, and refuses one that has changed since. Thread-safe. */
public final class BackupBlocks {
    private record Location(Path file, ItemFileReader.BlockHeader header) {}

    private final List<Location> locations;

    private BackupBlocks(List<Location> locations) {
        this.locations = locations;
    }

    /** Verifies the whole backup, and passes its items to {@code consumer}. */
    public static BackupBlocks verifyBlocks(BackupDirectory directory, Manifest manifest, ItemConsumer consumer)
            throws IOException {
        var locations = new ArrayList<Location>();
        // The headers are read first, so that the verification covers them.
        for (Manifest.Part part : manifest.parts()) {
            Path file = directory.getPartFile(part);
            try (var reader = new ItemFileReader(file)) {
                reader.listBlockHeaders().forEach(header -> locations.add(new Location(file, header)));
            }
        }
        directory.readItems(manifest, consumer);
        return new BackupBlocks(locations);
    }

    public int getBlockCount() {
        return locations.size();
    }

    /** Returns the file of a block. The blocks of one file are in key order. */
    public Path getFile(int blockIndex) {
        return locations.get(blockIndex).file;
    }

    public List<Item> readBlock(int blockIndex) throws IOException {
        Location location = locations.get(blockIndex);
        try (var reader = new ItemFileReader(location.file)) {
            return reader.readBlock(location.header);
        }
    }
}
