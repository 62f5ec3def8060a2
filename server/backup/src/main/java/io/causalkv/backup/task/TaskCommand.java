package io.causalkv.backup.task;

import io.causalkv.backup.Futures;
import io.causalkv.backup.repository.BackupJson;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.SegmentReader;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.AuditLog;
import io.causalkv.server.security.Principal;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each {@link TaskSpec} on a thread of its own, for as long as its command polls it. It needs the admin right on all keyspaces. */
public final class TaskCommand implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskCommand.class);
    private static final Duration LEASE = Duration.ofSeconds(15);
    private static final int MAX_TASK_COUNT = 256;

    private record Entry(RunningTask task, Thread thread) {}

    private final NodeContext node;
    private final ExportTask exports;
    private final IngestTask ingestions;
    private final Map<Long, Entry> entriesById = new ConcurrentHashMap<>();
    private final Future<?> expiryTimer;

    private TaskCommand(NodeContext node) {
        this.node = node;
        exports = new ExportTask(node);
        ingestions = new IngestTask(node);
        long periodMillis = LEASE.toMillis() / 3;
        expiryTimer = node.getEventLoop()
                .scheduleWithFixedDelay(this::cancelIdleTasks, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    public static TaskCommand registerCommand(NodeContext node) {
        var command = new TaskCommand(node);
        node.registerAdminCommand(TaskRequest.COMMAND, AuditLog.createCommand(command::executeRequest));
        return command;
    }

    private CompletableFuture<byte[]> executeRequest(Principal principal, byte[] payload) {
        return CompletableFuture.supplyAsync(
                () -> handleRequest(principal, BackupJson.decodeMessage(payload, TaskRequest.class)),
                Thread::startVirtualThread);
    }

    @Override
    public void close() {
        expiryTimer.cancel(false);
        entriesById.keySet().forEach(this::cancelTask);
    }

    private byte[] handleRequest(Principal principal, TaskRequest request) {
        if (request.cancelled()) {
            cancelTask(request.taskId());
            return new byte[0];
        }
        if (request.spec() != null) {
            AuditLog.logAction(
                    principal, "backup_task type=" + request.spec().getClass().getSimpleName());
            startTask(request.taskId(), request.spec());
        }
        Entry entry = entriesById.get(request.taskId());
        if (entry == null) {
            throw new InvalidInputException(
                    ErrorCode.RECOVERING, "the task was not polled for " + LEASE.toSeconds() + " s");
        }
        try {
            TaskStatus.Reply reply = entry.task.pollReply();
            if (reply.status().result() != null || reply.status().failure() != null) {
                entriesById.remove(request.taskId());
            }
            return reply.toBytes();
        } catch (InterruptedException _) {
            throw new UncheckedIOException(Futures.createInterruption());
        }
    }

    private void startTask(long taskId, TaskSpec spec) {
        var task = new RunningTask();
        // Not a virtual thread: compression is a long native call.
        Thread thread = Thread.ofPlatform().name("backup-task").daemon().unstarted(() -> runTask(spec, task));
        if (entriesById.size() >= MAX_TASK_COUNT || entriesById.putIfAbsent(taskId, new Entry(task, thread)) != null) {
            throw new InvalidInputException(
                    ErrorCode.OVERLOADED,
                    "taskId=" + taskId + ", or " + MAX_TASK_COUNT + " tasks, are already running");
        }
        thread.start();
    }

    private void runTask(TaskSpec spec, RunningTask task) {
        try {
            try {
                task.finishTask(executeSpec(spec, task), null);
            } catch (IOException | RuntimeException e) {
                TaskStatus.Failure failure = TaskStatus.Failure.of(e);
                LOGGER.info(
                        "event=backup_task_failed type={} cause=\"{}\"",
                        spec.getClass().getSimpleName(),
                        failure.message());
                task.finishTask(null, failure);
            }
        } catch (InterruptedException _) {
            // The task was cancelled.
        }
    }

    private TaskResult executeSpec(TaskSpec spec, RunningTask task) throws IOException {
        return switch (spec) {
            case TaskSpec.Hold hold -> {
                LoopCalls.<Boolean>callProtocol(
                        node,
                        (protocol, done) -> protocol.getExports().changeHold(hold.hold(), () -> done.accept(true)));
                yield TaskResult.ofNumber(node.getConfig().protocol().maxClockAheadMicros());
            }
            case TaskSpec.Export export -> exports.exportSegment(export, task);
            case TaskSpec.Verify verify -> {
                try (var repository = new Repository(verify.target().address())) {
                    repository.checkMainStore(verify.target().repositoryId());
                    new SegmentReader(repository, node.getStore()::createScratchPath)
                            .verifySegment(verify.segment(), task::addRows);
                }
                yield TaskResult.ofNumber(0);
            }
            case TaskSpec.CheckEmpty check -> ingestions.checkEmpty(check);
            case TaskSpec.CheckNoFields check -> ingestions.checkNoFields(check);
            case TaskSpec.Ingest ingest -> ingestions.ingestSegments(ingest, task);
            case TaskSpec.Cancel cancel -> ingestions.cancelRestore(cancel);
        };
    }

    private void cancelIdleTasks() {
        entriesById.forEach((taskId, entry) -> {
            if (entry.task.getIdleTime().compareTo(LEASE) > 0) {
                cancelTask(taskId);
            }
        });
    }

    private void cancelTask(long taskId) {
        Entry entry = entriesById.remove(taskId);
        if (entry != null) {
            entry.thread.interrupt();
        }
    }
}
