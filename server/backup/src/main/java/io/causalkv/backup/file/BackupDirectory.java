package io.causalkv.backup.file;

import io.causalkv.storage.io.Disk;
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
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** A backup on disk: a {@link Manifest} and its parts. Damage is reported as an {@link IOException}. */
public record BackupDirectory(Path path) {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String PART_PREFIX = "part-";

    /** Version 0.1.0 wrote the number in the digits of the default locale. */
    private static final String PART_PATTERN = PART_PREFIX + "\\p{Nd}+\\.bin";

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    /** Creates the directory, readable only by its owner, or accepts an empty one. */
    public void createEmpty() throws IOException {
        if (!Files.exists(path)) {
            Files.createDirectories(path);
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        }
        if (!listFiles().isEmpty()) {
            throw new IllegalArgumentException("%s is not empty".formatted(path));
        }
    }

    public PartBuilder createPart(int index, long maxBufferedBytes) {
        return new PartBuilder(
                path.resolve(PART_PREFIX + String.format(Locale.ROOT, "%05d.bin", index)), maxBufferedBytes);
    }

    /** Completes the backup. The parts must be durable. */
    public void writeManifest(Manifest manifest) throws IOException {
        Disk.syncDirectory(path);
        PrivateFiles.replaceFile(path.resolve(MANIFEST_NAME), MAPPER.writeValueAsBytes(manifest));
        Disk.syncDirectory(path.toRealPath().resolve(".."));
    }

    /** Deletes the files of a complete or incomplete backup, and nothing else. */
    public void deleteFiles() throws IOException {
        for (Path file : listFiles()) {
            String name = file.getFileName().toString();
            if (name.startsWith(PART_PREFIX) || name.startsWith(MANIFEST_NAME)) {
                Files.delete(file);
            }
        }
    }

    public Manifest readManifest() throws IOException {
        Path file = path.resolve(MANIFEST_NAME);
        if (!Files.exists(file)) {
            throw new IllegalArgumentException(
                    "%s has no %s, so it is not a complete backup".formatted(path, MANIFEST_NAME));
        }
        try {
            JsonNode document = MAPPER.readTree(file);
            int formatVersion = document.path("format_version").asInt(0);
            if (formatVersion != Manifest.FORMAT_VERSION) {
                throw new IOException(String.format(
                        Locale.ROOT,
                        "%s has format_version %d; this release reads version %d",
                        file,
                        formatVersion,
                        Manifest.FORMAT_VERSION));
            }
            // Version 0.1.0 did not record this field.
            document.withObjectProperty("regions_by_keyspace");
            Manifest manifest = MAPPER.treeToValue(document, Manifest.class);
            if (manifest.itemCount() != Manifest.sumItemCounts(manifest.parts())
                    || !manifest.parts().stream().allMatch(part -> part.name().matches(PART_PATTERN))) {
                throw new IOException("%s is damaged: its list of parts is inconsistent".formatted(file));
            }
            return manifest;
        } catch (JacksonException e) {
            throw new IOException("%s is damaged: %s".formatted(file, e.getOriginalMessage()), e);
        }
    }

    /** Passes all items to {@code consumer}, and checks each part against the manifest before its first item. */
    public void readItems(Manifest manifest, ItemConsumer consumer) throws IOException {
        for (Manifest.Part part : manifest.parts()) {
            Path file = getPartFile(part);
            if (!Files.exists(file)) {
                throw new IOException("%s is missing".formatted(file));
            }
            if (Files.size(file) != part.byteCount() || !computeSha256(file).equals(part.sha256())) {
                throw new IOException("%s is damaged: its size or SHA-256 differs from the manifest".formatted(file));
            }
            long itemCount = 0;
            try (var reader = new ItemFileReader(file)) {
                for (Item item = reader.readItem(); item != null; item = reader.readItem()) {
                    consumer.acceptItem(item);
                    itemCount++;
                }
            }
            if (itemCount != part.itemCount()) {
                throw new IOException(
                        String.format(Locale.ROOT, "%s has %d items; expected %d", file, itemCount, part.itemCount()));
            }
        }
    }

    /** Resolves the name through a URI, which works even if the process's file name encoding is ASCII. */
    Path getPartFile(Manifest.Part part) {
        return path.resolve(Path.of(URI.create("file:///" + URLEncoder.encode(part.name(), StandardCharsets.UTF_8)))
                .getName(0));
    }

    static String computeSha256(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.toList();
        }
    }
}
