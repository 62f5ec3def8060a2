package io.causalkv.backup;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PrivateFiles;
import io.causalkv.core.Key;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes a backup as {@link JsonLines}. If it has restricted keyspaces, a second file beside the first names their
 * regions, so that an import can enforce them.
 */
public final class Exporter {
    private static final String REGIONS_SUFFIX = ".regions.json";

    private Exporter() {}

    /**
     * Creates {@code file}, readable only by its owner, once it is complete and durable. Returns its number of items.
     *
     * @param keyspaces the keyspaces to export, or none for all
     * @param listedKeyspaces those that are known to exist; any other one in {@code keyspaces} must have an item
     * @param workDirectory for temporary files, in the file system of {@code file}
     */
    public static long exportItems(
            BackupDirectory backup,
            Set<String> keyspaces,
            Set<String> listedKeyspaces,
            Path file,
            Path workDirectory,
            Progress progress)
            throws IOException {
        Manifest manifest = backup.readManifest();
        Path temporaryFile = workDirectory.resolve("items.jsonl.tmp");
        Predicate<String> keyspaceFilter = name -> keyspaces.isEmpty() || keyspaces.contains(name);
        var knownKeyspaces = new TreeSet<>(listedKeyspaces);
        var clearedHashes = new ClearedHashes(manifest.cutPosition());
        long exportedCount = 0;
        Map<Key, Long> largeHashExpiries = Map.of();
        boolean needsPass = true;
        while (needsPass) {
            var readCount = new AtomicLong();
            Files.deleteIfExists(temporaryFile);
            try (JsonGenerator generator = JsonLines.createGenerator(PrivateFiles.createFile(temporaryFile))) {
                var writer = new ExportWriter(generator, ExportWriter.MAX_BUFFERED_BYTES, largeHashExpiries);
                backup.readItems(manifest, item -> {
                    String keyspace = item.key().getKeyspace();
                    Item exported = keyspaceFilter.test(keyspace) ? clearedHashes.findExportedItem(item) : null;
                    if (exported != null) {
                        writer.writeItem(item.key(), Objects.requireNonNull(exported.value()), exported.expiry());
                    }
                    if (item.value() != null) {
                        knownKeyspaces.add(keyspace);
                        progress.reportProgress("Exporting", readCount.incrementAndGet(), manifest.itemCount());
                    }
                });
                Map<Key, Long> foundExpiries = writer.finishPass();
                exportedCount = writer.getWrittenLineCount();
                needsPass = clearedHashes.beginSecondPass() || !foundExpiries.equals(largeHashExpiries);
                largeHashExpiries = foundExpiries;
            }
        }
        for (String keyspace : keyspaces) {
            if (!knownKeyspaces.contains(keyspace)) {
                throw new IllegalArgumentException(
                        "keyspace '%s' has no items; the known keyspaces are %s".formatted(keyspace, knownKeyspaces));
            }
        }
        PrivateFiles.syncFile(temporaryFile);
        // Another export may have created the file meanwhile, and its regions must stay.
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        var restrictions = new TreeMap<>(manifest.regionsByKeyspace());
        restrictions.keySet().removeIf(keyspaceFilter.negate());
        if (restrictions.isEmpty()) {
            Files.deleteIfExists(getRegionsFile(file));
        } else {
            PrivateFiles.replaceFile(getRegionsFile(file), JsonMapper.shared().writeValueAsBytes(restrictions));
        }
        Files.move(temporaryFile, file);
        Disk.syncDirectory(file.toAbsolutePath().resolveSibling("."));
        return exportedCount;
    }

    /** Returns the regions of the restricted keyspaces in the export {@code file}. */
    static Map<String, List<String>> readRestrictions(Path file) throws IOException {
        Path regionsFile = getRegionsFile(file);
        if (Files.notExists(regionsFile)) {
            return Map.of();
        }
        try {
            Map<String, List<String>> restrictions =
                    JsonMapper.shared().readValue(Files.readAllBytes(regionsFile), new TypeReference<>() {});
            if (restrictions == null || restrictions.containsValue(null)) {
                throw new IllegalArgumentException(regionsFile + ": expected a list of regions for each keyspace");
            }
            return restrictions;
        } catch (JacksonException e) {
            throw new IllegalArgumentException(regionsFile + ": " + e.getOriginalMessage(), e);
        }
    }

    private static Path getRegionsFile(Path file) {
        return file.resolveSibling(file.getFileName() + REGIONS_SUFFIX);
    }
}
