package io.causalkv.server.hoststate;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.host.Superblock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuperblockFileTest {
    private static final Superblock RECORD = new Superblock(-7, 9, NodeSet.of(0, 3, 1000), 1234);

    @TempDir
    Path directory;

    @Test
    void keepsTheRecordAcrossStarts() throws IOException {
        SuperblockFile file = openFile();
        assertThat(file.getInitialRecord()).isEqualTo(Superblock.EMPTY);
        var saved = new AtomicBoolean();

        file.saveRecord(RECORD, () -> saved.set(true));

        assertThat(saved).isTrue();
        assertThat(openFile().getInitialRecord()).isEqualTo(RECORD);
    }

    @Test
    void takesADamagedRecordForALostOne() throws IOException {
        openFile().saveRecord(RECORD, () -> {});
        Path path = directory.resolve("started/marker-disks");
        byte[] bytes = Files.readAllBytes(path);
        bytes[0] ^= 1;
        Files.write(path, bytes);
        assertThat(openFile().getInitialRecord()).isEqualTo(Superblock.EMPTY);

        Files.write(path, new byte[2]);
        assertThat(openFile().getInitialRecord()).isEqualTo(Superblock.EMPTY);
    }

    @Test
    void opensNoFileIfItsDirectoryCannotBeCreated() throws IOException {
        Path marker = Files.createFile(directory.resolve("started")).resolve("marker");

        assertThat(SuperblockFile.openFile(marker, false, Runnable::run, Runnable::run))
                .isNull();
    }

    private SuperblockFile openFile() throws IOException {
        return Objects.requireNonNull(
                SuperblockFile.openFile(directory.resolve("started/marker"), false, Runnable::run, Runnable::run));
    }
}
