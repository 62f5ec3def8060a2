package io.causalkv.backup;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PartBuilder;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.NodeSource;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Writes all that one node stores in the format of a backup. The result is no cut, and proves no delete. */
public final class VolumeCopier {
    private static final long BUFFER_BYTES = 64 << 20;

    private VolumeCopier() {}

    /**
     * Copies the newest version of each key, even if it is an undecided log entry. The manifest's position, by which
     * values expire, is the node's time, or else the latest that its volume has settled.
     */
    public static void copyVolume(NodeSource source, BackupDirectory directory, Progress progress) throws IOException {
        ClusterMap map = AdminClient.awaitResult(source.connection().fetchMap());
        long timeMicros =
                AdminClient.awaitResult(source.connection().fetchState()).timeMicros();
        long runId = ThreadLocalRandom.current().nextLong();
        long rowCount = 0;
        try (BackupWriter writer = directory.createWriter()) {
            PartBuilder part = writer.createPart(0, BUFFER_BYTES);
            for (Shard shard : map.getShards()) {
                Function<MergeRequest.Operation, MergeReply> call =
                        operation -> source.sendRequest(new MergeRequest(List.of(shard.id()), runId, operation))
                                .join();
                var opened = (MergeReply.State) call.apply(new MergeRequest.Open(LocatorRanges.FULL));
                timeMicros = opened.state().proofs().stream()
                        .mapToLong(DeleteProof::settledThrough)
                        .filter(position -> position != Watermarks.SEALED)
                        .reduce(timeMicros, Math::max);
                for (List<SourceRow> rows = readPage(call); !rows.isEmpty(); rows = readPage(call)) {
                    for (SourceRow row : rows) {
                        part.addItem(Item.of(row.row()));
                    }
                    rowCount += rows.size();
                    progress.reportProgress("Copying", rowCount, Progress.UNKNOWN_TOTAL);
                }
                var _ = call.apply(new MergeRequest.Close());
            }
            List<Manifest.Part> parts = List.of(part.finishPart());
            writer.writeManifest(Manifest.createManifest(
                    map.getClusterId(),
                    timeMicros,
                    parts,
                    Residency.findRestrictions(map, List.copyOf(part.getKeyspaces())),
                    List.of()));
        }
    }

    private static List<SourceRow> readPage(Function<MergeRequest.Operation, MergeReply> call) throws IOException {
        if (call.apply(new MergeRequest.Read()) instanceof MergeReply.Page page) {
            return page.rows();
        }
        throw new IOException("another command has begun to read the source; run this one again");
    }
}
