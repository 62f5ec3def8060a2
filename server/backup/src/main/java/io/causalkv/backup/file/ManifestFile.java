package io.causalkv.backup.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Stores a {@link Manifest} as JSON, with a checksum of its fields. */
final class ManifestFile {
    static final String NAME = "manifest.json";

    private static final String CHECKSUM = "checksum";
    private static final String SETTLED_POSITION = "settled_position";

    /** Version 0.1.0 wrote the number in the digits of the default locale. */
    private static final String PART_PATTERN = "part-\\p{Nd}+\\.bin";

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private ManifestFile() {}

    static byte[] encodeManifest(Manifest manifest) {
        ObjectNode document = MAPPER.valueToTree(manifest);
        if (manifest.formatVersion() <= Manifest.FORMAT_VERSION_WITHOUT_POSITION) {
            document.remove(SETTLED_POSITION);
        }
        return MAPPER.writerWithDefaultPrettyPrinter()
                .writeValueAsBytes(document.put(CHECKSUM, computeChecksum(document)));
    }

    /** Earlier releases wrote no checksum. A damaged name of that field is refused as an unknown field. */
    static Manifest readManifest(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        if (Files.notExists(file)) {
            throw new IOException("%s has no %s, so it is not a complete backup".formatted(directory, NAME));
        }
        try {
            ObjectNode document = MAPPER.readTree(Files.readAllBytes(file)).asObject();
            int formatVersion = document.path("format_version").asInt(0);
            if (formatVersion < 1 || formatVersion > Manifest.FORMAT_VERSION) {
                throw new IOException("%s has format_version %s; this release reads versions 1 to %s"
                        .formatted(file, formatVersion, Manifest.FORMAT_VERSION));
            }
            JsonNode checksum = document.remove(CHECKSUM);
            if (checksum != null && !checksum.asString().equals(computeChecksum(document))) {
                throw new IOException("%s is damaged: its fields do not match its checksum".formatted(file));
            }
            // Version 0.1.0 did not record this field.
            document.withObjectProperty("regions_by_keyspace");
            if (formatVersion == 1) {
                document.putArray("purge_horizons");
            }
            if (formatVersion <= Manifest.FORMAT_VERSION_WITHOUT_POSITION) {
                document.put(SETTLED_POSITION, 0);
            }
            Manifest manifest = MAPPER.treeToValue(document, Manifest.class);
            if (!manifest.clusterId().matches("[0-9a-f]{8}")
                    || manifest.itemCount() != Manifest.sumItemCounts(manifest.parts())
                    || !manifest.parts().stream().allMatch(part -> part.name().matches(PART_PATTERN))) {
                throw new IOException("%s is damaged: its cluster_id or its list of parts is invalid".formatted(file));
            }
            return manifest;
        } catch (JacksonException e) {
            throw new IOException("%s is damaged: %s".formatted(file, e.getOriginalMessage()), e);
        }
    }

    /** Returns the SHA-256 of {@code document} with sorted names and no whitespace. */
    private static String computeChecksum(ObjectNode document) {
        byte[] text =
                MAPPER.writer().with(JsonNodeFeature.WRITE_PROPERTIES_SORTED).writeValueAsBytes(document);
        return HexFormat.of().formatHex(Sha256.createDigest().digest(text));
    }
}
