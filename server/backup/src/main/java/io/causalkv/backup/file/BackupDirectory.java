package io.causalkv.backup.file;

import io.causalkv.core.PartitionHeader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A backup on disk: a {@link Manifest} and its parts. Damage is reported as an {@link IOException}. */
public record BackupDirectory(Path path) {
    /** Creates the directory, readable only by its owner, or accepts an empty one, such as the root of a new volume. */
    public BackupWriter createWriter() throws IOException {
        if (!Files.exists(path)) {
            Files.createDirectories(path);
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        }
        try (Stream<Path> files = Files.list(path)) {
            if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
                throw new IllegalArgumentException("%s is not empty".formatted(path));
            }
        }
        return new BackupWriter(path);
    }

    public Manifest readManifest() throws IOException {
        if (!Files.isDirectory(path)) {
            throw new IllegalArgumentException("%s is not a directory".formatted(path));
        }
        return ManifestFile.readManifest(path);
    }

    /**
     * Passes all values and partition tombstones to {@code consumer}, in key order within each part. It checks each part against
     * the manifest before its first item.
     */
    public void readItems(Manifest manifest, ItemConsumer consumer) throws IOException {
        for (Manifest.Part part : manifest.parts()) {
            Path file = getPartFile(part);
            if (Files.size(file) != part.byteCount() || !computeSha256(file).equals(part.sha256())) {
                throw new IOException(
                        "%s is damaged: its size or SHA-256 differs from %s".formatted(file, ManifestFile.NAME));
            }
            long itemCount = 0;
            var homes = new HashSet<String>();
            try (var reader = new ItemFileReader(file)) {
                for (Item item = reader.readItem(); item != null; item = reader.readItem()) {
                    if (item.value() == null) {
                        if (PartitionHeader.isTombstoneKey(item.key())) {
                            consumer.acceptItem(item);
                        }
                        continue;
                    }
                    consumer.acceptItem(item);
                    itemCount++;
                    Optional.ofNullable(item.key().getHome()).ifPresent(homes::add);
                }
            }
            if (itemCount != part.itemCount() || !homes.equals(Set.copyOf(part.homes()))) {
                throw new IOException("%s is damaged: %s has %s items and the homes %s"
                        .formatted(path.resolve(ManifestFile.NAME), part.name(), itemCount, homes));
            }
        }
    }

    /** Resolves the name through a URI, which works even if the process's file name encoding is ASCII. */
    Path getPartFile(Manifest.Part part) throws IOException {
        Path file =
                path.resolve(Path.of(URI.create("file:///" + URLEncoder.encode(part.name(), StandardCharsets.UTF_8)))
                        .getName(0));
        if (!Files.exists(file)) {
            throw new IOException("%s is missing".formatted(file));
        }
        return file;
    }

    static String computeSha256(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            MessageDigest digest = Sha256.createDigest();
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        }
    }
}
