package io.causalkv.backup.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the blocks of all parts of a backup by index. Thread-safe. */
public final class BackupBlocks {
    private record Location(Path file, long offset) {}

    private final List<Location> locations = new ArrayList<>();

    public BackupBlocks(BackupDirectory directory, Manifest manifest) throws IOException {
        for (Manifest.Part part : manifest.parts()) {
            Path file = directory.getPartFile(part);
            try (var reader = new ItemFileReader(file)) {
                reader.listBlockOffsets().forEach(offset -> locations.add(new Location(file, offset)));
            }
        }
    }

    public int getBlockCount() {
        return locations.size();
    }

    public List<Item> readBlock(int blockIndex) throws IOException {
        Location location = locations.get(blockIndex);
        try (var reader = new ItemFileReader(location.file)) {
            return reader.readBlock(location.offset);
        }
    }
}
