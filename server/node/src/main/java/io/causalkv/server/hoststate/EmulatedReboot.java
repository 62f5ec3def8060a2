package io.causalkv.server.hoststate;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lets a test cluster reboot the machine of one node, although all its nodes share a machine. */
public final class EmulatedReboot {
    private EmulatedReboot() {}

    /** Removes all evidence that the machine of the stopped node has kept running. */
    public static void rebootMachine(NodeConfig config, ClusterMap map) throws IOException {
        Path counterFile = SuperblockFile.getCounterPath(new FirstStartMarker(config, map).getFile());
        if (Files.exists(counterFile)) {
            WriteStamp.invalidateStamps(counterFile);
        }
        try (var volatileFile = new VolatileCounterFile(VolatileCounterFile.SHARED_MEMORY_DIRECTORY, counterFile)) {
            Path path = volatileFile.getPath();
            if (path != null) {
                Files.deleteIfExists(path);
                Files.deleteIfExists(SuperblockFile.getTimePath(path));
            }
        }
    }
}
