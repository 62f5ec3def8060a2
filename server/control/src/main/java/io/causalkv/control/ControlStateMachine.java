package io.causalkv.control;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.storage.io.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** A replicated compare-and-set register of one {@link ControlState}. */
final class ControlStateMachine extends BaseStateMachine {
    /** The reply to an entry that took effect. The reply to any other is empty. */
    static final Message APPLIED = Message.valueOf("applied");

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final Consumer<ClusterMap> mapConsumer;
    private volatile @Nullable ControlState state;
    private volatile @Nullable Throwable logFailure;

    /** Creates a state machine that passes each committed map to {@code mapConsumer}, possibly more than once. */
    ControlStateMachine(Consumer<ClusterMap> mapConsumer) {
        this.mapConsumer = mapConsumer;
    }

    @Nullable
    ControlState getState() {
        return state;
    }

    @Nullable
    Throwable getLogFailure() {
        return logFailure;
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        logFailure = cause;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        reinitialize();
    }

    @Override
    public void pause() {
        getLifeCycle().transition(LifeCycle.State.PAUSING);
        getLifeCycle().transition(LifeCycle.State.PAUSED);
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        ControlState next = ControlCodec.STATE.decode(
                entry.getStateMachineLogEntry().getLogData().toByteArray());
        ControlState current = state;
        boolean isSuccessor = next.revision() == (current == null ? 0 : current.revision()) + 1;
        if (isSuccessor) {
            setState(next);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(isSuccessor ? APPLIED : Message.EMPTY);
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        ControlState current = state;
        if (current == null) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        TermIndex position = getLastAppliedTermIndex();
        File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
        // Ratis's AtomicFileOutputStream installs a partial file after a failed write, and syncs no directory.
        Disk.replaceFile(file.toPath(), ControlCodec.STATE.encode(current));
        MD5Hash digest = MD5FileUtil.computeMd5ForFile(file);
        // The same holds for the digest file, and a single partial one makes Ratis ignore every snapshot.
        Disk.replaceFile(
                MD5FileUtil.getDigestFileForFile(file).toPath(),
                "%s *%s\n".formatted(digest, file.getName()).getBytes(StandardCharsets.UTF_8));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), position));
        return position.getIndex();
    }

    private synchronized void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot != null) {
            File file = snapshot.getFile().getPath().toFile();
            // A crash between the snapshot and its digest leaves none.
            if (snapshot.getFile().getFileDigest() != null) {
                MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
            }
            setState(ControlCodec.STATE.decode(Files.readAllBytes(file.toPath())));
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }

    private void setState(ControlState next) {
        state = next;
        mapConsumer.accept(next.map());
    }
}
