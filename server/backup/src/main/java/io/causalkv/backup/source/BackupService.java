package io.causalkv.backup.source;

import io.causalkv.backup.hold.HoldCommand;
import io.causalkv.backup.task.TaskCommand;
import io.causalkv.server.NodeContext;
import io.causalkv.server.NodeService;
import java.io.Closeable;

/** Lets a node serve backups, restores and imports. */
public final class BackupService implements NodeService {
    @Override
    public Closeable start(NodeContext node) {
        // An open source belongs to the protocol, and ends with it.
        node.registerAdminCommand(SourceRequest.COMMAND, new SourceCommand(node));
        HoldCommand.registerCommand(node);
        return TaskCommand.registerCommand(node);
    }
}
