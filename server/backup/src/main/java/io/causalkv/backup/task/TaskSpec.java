package io.causalkv.backup.task;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.RepositoryAddress;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.backup.ExportRequest;
import io.causalkv.protocol.message.LogRecord.BackupHold;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Work for one node. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = TaskSpec.Hold.class, name = "hold"),
    @JsonSubTypes.Type(value = TaskSpec.Export.class, name = "export"),
    @JsonSubTypes.Type(value = TaskSpec.Verify.class, name = "verify"),
    @JsonSubTypes.Type(value = TaskSpec.CheckEmpty.class, name = "check_empty"),
    @JsonSubTypes.Type(value = TaskSpec.CheckNoFields.class, name = "check_no_fields"),
    @JsonSubTypes.Type(value = TaskSpec.Ingest.class, name = "ingest"),
    @JsonSubTypes.Type(value = TaskSpec.Cancel.class, name = "cancel_restore")
})
public sealed interface TaskSpec {
    /** A repository, and the id that a node must find there. */
    record Target(RepositoryAddress address, long repositoryId) {}

    /** Logs {@code hold}. The result's number is the most by which a position can be ahead of the node's time. */
    record Hold(BackupHold hold) implements TaskSpec {}

    /**
     * Writes one segment.
     *
     * @param restrictions those for which {@code routes} were planned, or null if the routes apply under any map
     * @param target null to send the objects to the command
     * @param maxBytesPerSecond of rows before compression, or 0
     * @param maxFeatureLevel the highest whose rows the command understands. Null from release 0.4.0
     */
    record Export(
            ExportRequest request,
            long generation,
            String segmentName,
            Routes routes,
            @Nullable Map<String, List<String>> restrictions,
            @Nullable Target target,
            long maxBytesPerSecond,
            @Nullable Integer maxFeatureLevel)
            implements TaskSpec {}

    record Verify(Target target, Segment segment) implements TaskSpec {}

    /** Fails if the node cannot read the repository, or has a version of a key of {@code keyspaces}, or of any key if that is empty. */
    record CheckEmpty(Target target, Set<String> keyspaces) implements TaskSpec {}

    /**
     * From feature level 6: fails if the node lacks the restore's hold, or has accepted a field of its keyspaces before it had it. A node with
     * a row from up to {@code cutPosition} has passed an earlier check.
     */
    record CheckNoFields(String holdName, long cutPosition) implements TaskSpec {}

    /**
     * Adds to the node's store the rows of {@code segments} that belong there. The result's number identifies the node's
     * replicas: while it stays the same, they have the rows of all earlier tasks with that result.
     *
     * @param holdName that of the restore
     * @param epoch that of the map by which the segments were selected
     * @param backupMap the map of the backup, or null if no segment is partial
     * @param keyspaces those to restore, or none for all
     * @param maxRowsPerSecond or 0
     */
    record Ingest(
            Target target,
            String holdName,
            int epoch,
            long cutPosition,
            List<BackupContents.UsedSegment> segments,
            @Nullable ClusterMap backupMap,
            Set<String> keyspaces,
            long maxRowsPerSecond)
            implements TaskSpec {}

    /** If {@code sendsRows}, sends the node's rows of a restore to its peers. The result's number is that of {@link Ingest}. */
    record Cancel(String holdName, int epoch, boolean sendsRows) implements TaskSpec {}
}
