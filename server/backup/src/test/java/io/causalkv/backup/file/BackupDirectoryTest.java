package io.causalkv.backup.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
    private static final Item ITEM = new Item(Key.of("k", "p"), new Version(1, 2), new byte[] {3});

    @TempDir
    Path path;

    @Test
    void keepsTheNewestVersionOfEachKeyThroughSeveralLevelsOfMerging() throws IOException {
        var random = new Random(1);
        List<Item> items = new ArrayList<>();
        Map<Key, Item> newest = new TreeMap<>();
        for (int count = 0; count < 20_000; count++) {
            var item = new Item(
                    Key.of("k", "home", "p" + random.nextInt(3000), ""),
                    new Version(random.nextInt(5), random.nextLong()),
                    random.nextInt(4) == 0 ? null : new byte[] {(byte) count});
            items.add(item);
            newest.merge(
                    item.key(),
                    item,
                    (first, second) -> first.version().isNewerThan(second.version()) ? first : second);
        }

        writeBackup(items, 16 << 10);

        assertThat(readBackup().stream().map(Item::version))
                .containsExactlyElementsOf(newest.values().stream()
                        .filter(item -> item.value() != null)
                        .map(Item::version)
                        .toList());
        assertThat(path.toFile().list()).containsExactlyInAnyOrder("manifest.json", "part-00000.bin");
        assertThat(new BackupDirectory(path).readManifest().parts().getFirst().homes())
                .containsExactly("home");
    }

    @Test
    void detectsEveryFlippedBitAndTruncationOfAPart() throws IOException {
        writeBackup(List.of(ITEM), 1 << 20);
        Path part = path.resolve("part-00000.bin");
        byte[] intact = Files.readAllBytes(part);

        for (int index = 0; index < intact.length; index++) {
            byte[] flipped = intact.clone();
            flipped[index] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, index))) {
                Files.write(part, damaged);
                assertThatIOException().isThrownBy(this::readBackup).withMessageContaining("part-00000.bin is damaged");
                assertThatIOException().isThrownBy(() -> readWithoutManifest(part));
            }
        }
        Files.delete(part);
        assertThatIOException().isThrownBy(this::readBackup).withMessageContaining("missing");
    }

    @Test
    void refusesAnEditedOrMissingManifestAndAUsedDirectory() throws IOException {
        writeBackup(List.of(ITEM), 1 << 20);
        Path manifest = path.resolve("manifest.json");
        String intact = readManifestWithoutChecksum();

        for (String damaged : List.of(
                intact.replace("\"format_version\" : 2", "\"format_version\" : 4"),
                intact.replace("part-00000.bin", "../part-00000.bin"),
                intact.replaceFirst("\"item_count\" : 1", "\"item_count\" : 2"),
                intact.replace("\"parts\"", "\"other\""),
                intact.replace("regions_by_keyspace", "reghons_by_keyspace"),
                intact.replace("[ ]", "[ \"home\" ]"),
                intact.replace("00000001", "0000000q"),
                intact.substring(0, intact.length() / 2))) {
            Files.writeString(manifest, damaged);
            assertThatIOException().isThrownBy(this::readBackup).withMessageContaining("manifest.json");
        }
        Files.delete(manifest);
        assertThatIOException().isThrownBy(this::readBackup).withMessageContaining("not a complete backup");
        assertThatIllegalArgumentException().isThrownBy(new BackupDirectory(path)::createWriter);
    }

    @Test
    void detectsEveryFlippedBitOfTheManifest() throws IOException {
        writeBackup(List.of(new Item(Key.of("k", "home", "p", ""), ITEM.version(), ITEM.value())), 1 << 20);
        Path manifest = path.resolve("manifest.json");
        byte[] intact = Files.readAllBytes(manifest);

        for (int bitIndex = 0; bitIndex < intact.length * Byte.SIZE; bitIndex++) {
            byte[] flipped = intact.clone();
            flipped[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
            Files.write(manifest, flipped);
            assertThatIOException()
                    .as("bit %d", bitIndex)
                    .isThrownBy(this::readBackup)
                    .withMessageContaining("manifest.json");
        }
    }

    @Test
    void keepsTheBackupOfAnotherRunWhenARunInTheSameDirectoryFails() throws IOException {
        try (BackupWriter stalled = new BackupDirectory(path).createWriter()) {
            writeBackup(List.of(ITEM), 1 << 20);

            assertThatIOException().isThrownBy(() -> writeItems(stalled, List.of(), 1 << 20));
        }

        assertThat(readBackup()).extracting(Item::key).containsExactly(ITEM.key());
        assertThat(path.toFile().list()).containsExactlyInAnyOrder("manifest.json", "part-00000.bin");
    }

    @Test
    void writesPrivateFilesWhoseNamesDoNotDependOnTheLocale() throws IOException {
        Locale defaultLocale = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
        try {
            writeBackup(List.of(ITEM), 1 << 20);
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, defaultLocale);
        }

        for (String name : List.of("manifest.json", "part-00000.bin")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path.resolve(name))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void readsAPartThatTheFirstReleaseNamedWithArabicDigits() throws IOException {
        writeBackup(List.of(ITEM), 1 << 20);
        Path manifest = path.resolve("manifest.json");
        Files.writeString(manifest, readManifestWithoutChecksum().replace("part-00000", "part-" + "٠".repeat(5)));
        Files.move(
                path.resolve("part-00000.bin"),
                Path.of(URI.create(path.toUri() + "part-" + "%D9%A0".repeat(5) + ".bin")));

        assertThat(readBackup()).extracting(Item::key).containsExactly(ITEM.key());
    }

    @Test
    void keepsTombstonesAndHorizonsAndReadsAManifestWithoutThem() throws IOException {
        var tombstone = new Item(ITEM.key().withSortKey(new byte[] {1}), ITEM.version(), null);
        writeBackup(List.of(ITEM, tombstone), 1 << 20);
        var directory = new BackupDirectory(path);
        Manifest manifest = directory.readManifest();

        assertThat(manifest.itemCount()).isOne();
        assertThat(manifest.purgeHorizons()).containsExactly(50L);
        assertThat(BackupBlocks.verifyBlocks(directory, manifest, _ -> {}).readBlock(0))
                .contains(tombstone);

        Files.writeString(
                path.resolve("manifest.json"),
                readManifestWithoutChecksum()
                        .replace("\"format_version\" : 2", "\"format_version\" : 1")
                        .replaceFirst(",\\s*\"purge_horizons\" : \\[ 50 ]", ""));
        assertThat(directory.readManifest().purgeHorizons()).isEmpty();
        assertThat(readBackup()).extracting(Item::key).containsExactly(ITEM.key());
    }

    @Test
    void hasASettledPositionOnlyInFormatVersion3() throws IOException {
        writeBackup(List.of(ITEM), 1 << 20);
        Manifest manifest = new BackupDirectory(path).readManifest();
        assertThat(path.resolve("manifest.json"))
                .content()
                .contains("\"format_version\" : 2")
                .doesNotContain("settled");

        Files.write(path.resolve("manifest.json"), ManifestFile.encodeManifest(manifest.withSettledPosition(70)));

        assertThat(path.resolve("manifest.json")).content().contains("\"format_version\" : 3");
        assertThat(new BackupDirectory(path).readManifest().settledPosition()).isEqualTo(70);
    }

    private void writeBackup(List<Item> items, int bufferBytes) throws IOException {
        try (BackupWriter writer = new BackupDirectory(path).createWriter()) {
            writeItems(writer, items, bufferBytes);
        }
    }

    private static void writeItems(BackupWriter writer, List<Item> items, int bufferBytes) throws IOException {
        PartBuilder part = writer.createPart(0, bufferBytes);
        for (Item item : items) {
            part.addItem(item);
        }
        writer.writeManifest(
                Manifest.createManifest(1, 100, List.of(part.finishPart()), Map.of("k", List.of("eu")), List.of(50L)));
    }

    /** Returns the manifest as the releases without a checksum wrote it. */
    private String readManifestWithoutChecksum() throws IOException {
        return Files.readString(path.resolve("manifest.json")).replaceFirst(",\\s*\"checksum\" : \"\\w+\"", "");
    }

    private List<Item> readBackup() throws IOException {
        var directory = new BackupDirectory(path);
        List<Item> items = new ArrayList<>();
        directory.readItems(directory.readManifest(), items::add);
        return items;
    }

    /** Sorted runs have only the checksums of their blocks. */
    private static void readWithoutManifest(Path file) throws IOException {
        try (var reader = new ItemFileReader(file)) {
            assertThat(reader.readItem()).isNotNull();
            assertThat(reader.readItem()).isNull();
        }
    }
}
