package io.causalkv.backup;

import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskResult;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.backup.BackupRun;
import io.causalkv.protocol.backup.ExportException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a {@link BackupRun} on the nodes, until it has a cut or makes no more progress. */
final class BackupDriver {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(10);
    private static final int SAVE_INTERVAL_RATIO = 30;
    private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(15);

    /** The time for a task to reach its node. */
    private static final long LEAD_MARGIN_MICROS = 300_000;

    /** Where the segments go. */
    interface Destination {
        /** Returns null if the nodes send their objects to {@link #getReceiver}. */
        TaskSpec.@Nullable Target getTarget();

        /** Returns the {@link Routes#findRestrictions restrictions} for which the routes were planned, or null if none apply. */
        @Nullable
        Map<String, List<String>> getRestrictions();

        ClusterTasks.ObjectReceiver getReceiver();

        String createSegmentName();

        /** Keeps the progress of an unfinished backup, if a later command can use it. */
        void saveDraft(BackupContents contents) throws IOException;
    }

    /** A keyspace's regions have changed since the routes were planned. */
    static final class RestrictionsChangedException extends IOException {
        private static final long serialVersionUID = 1;
    }

    record Result(BackupContents contents, BackupRun.Cut cut) {}

    private record Completion(BackupRun.Task task, Future<TaskResult> result) {}

    private final ClusterTasks cluster;
    private final ChainHold hold;
    private final Destination destination;
    private final BackupOptions options;
    private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();

    /** For each running task, when its node was last live. */
    private final Map<Completion, Long> liveNanosByCompletion = new HashMap<>();

    private final List<Segment> addedSegments = new ArrayList<>();
    private final AtomicLong rowCount = new AtomicLong();

    private final RetryDeadline deadline;

    private long roundBytes;
    private long lastRoundBytes = Long.MAX_VALUE;
    private boolean hasUnsavedProgress;
    private @Nullable String viewProblem;
    private @Nullable String lastProblem;

    BackupDriver(ClusterTasks cluster, ChainHold hold, Destination destination, BackupOptions options) {
        this.cluster = cluster;
        this.hold = hold;
        this.destination = destination;
        this.options = options;
        deadline = new RetryDeadline(options.retryTimeout());
    }

    /** Continues from {@code start}, which is an earlier backup, a draft, or empty. */
    Result runBackup(BackupContents start) throws IOException {
        long leadMicros = hold.stopPurges() + LEAD_MARGIN_MICROS;
        var run = new BackupRun(start.chain(), cluster.getMap(), leadMicros, options.scanBytes());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            long nextSaveNanos = System.nanoTime() + SAVE_INTERVAL.toNanos();
            while (true) {
                startTasks(run, start.routes(), executor);
                BackupRun.Cut cut = run.getCut();
                if (cut != null) {
                    return new Result(collectContents(start, run), cut);
                }
                checkProgress(run);
                waitForCompletions(run);
                hold.renewIfDue();
                if (hasUnsavedProgress && System.nanoTime() - nextSaveNanos > 0) {
                    long startNanos = System.nanoTime();
                    hasUnsavedProgress = false;
                    destination.saveDraft(collectContents(start, run));
                    // No task starts during a save, and a draft of petabytes takes seconds.
                    long endNanos = System.nanoTime();
                    nextSaveNanos =
                            endNanos + Math.max(SAVE_INTERVAL.toNanos(), SAVE_INTERVAL_RATIO * (endNanos - startNanos));
                }
            }
        } catch (IOException | RuntimeException e) {
            try {
                if (hasUnsavedProgress) {
                    destination.saveDraft(collectContents(start, run));
                }
            } catch (IOException suppressed) {
                e.addSuppressed(suppressed);
            }
            throw e;
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }

    private BackupContents collectContents(BackupContents start, BackupRun run) {
        return start.advanceTo(run.getMap(), run.getChain(), addedSegments);
    }

    private void startTasks(BackupRun run, Routes routes, ExecutorService executor) throws IOException {
        BackupRun.ClusterView view;
        try {
            view = cluster.fetchView();
            viewProblem = null;
        } catch (IOException e) {
            viewProblem = e.getMessage();
            return;
        }
        Map<String, List<String>> restrictions = destination.getRestrictions();
        if (restrictions != null && !restrictions.equals(Routes.findRestrictions(view.map()))) {
            throw new RestrictionsChangedException();
        }
        cancelStalledTasks(view);
        // Otherwise tasks that each take long to fail would follow each other without end.
        if (deadline.hasPassed(System.nanoTime())) {
            run.finishRoundIfEnded(view);
            return;
        }
        for (BackupRun.Task task : run.startTasks(view)) {
            var spec = new TaskSpec.Export(
                    task.request(),
                    task.generation(),
                    destination.createSegmentName(),
                    routes,
                    restrictions,
                    destination.getTarget(),
                    options.maxBytesPerSecond(),
                    FeatureLevels.SUPPORTED.max());
            String phase = task.request().cursor() == null ? "Copying" : "Changes";
            var result = new FutureTask<>(() -> cluster.runTask(
                    task.nodeId(),
                    spec,
                    count ->
                            options.progress().reportProgress(phase, rowCount.addAndGet(count), Progress.UNKNOWN_TOTAL),
                    destination.getReceiver()));
            var completion = new Completion(task, result);
            liveNanosByCompletion.put(completion, System.nanoTime());
            executor.execute(() -> {
                result.run();
                completions.add(completion);
            });
        }
    }

    /** A node whose disk has stalled still answers the polls of its tasks. */
    private void cancelStalledTasks(BackupRun.ClusterView view) {
        long nowNanos = System.nanoTime();
        for (Map.Entry<Completion, Long> running : liveNanosByCompletion.entrySet()) {
            if (view.liveNodes().contains(running.getKey().task.nodeId())) {
                running.setValue(nowNanos);
            } else if (nowNanos - running.getValue() > ABSENCE_TIMEOUT.toNanos()) {
                running.getKey().result.cancel(true);
            }
        }
    }

    private void waitForCompletions(BackupRun run) throws IOException {
        try {
            for (Completion completion = completions.poll(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    completion != null;
                    completion = completions.poll()) {
                handleCompletion(run, completion);
            }
        } catch (InterruptedException _) {
            throw Futures.createInterruption();
        }
    }

    private void handleCompletion(BackupRun run, Completion completion) throws IOException {
        boolean isCut = completion.task.request().cursor() != null;
        liveNanosByCompletion.remove(completion);
        try {
            if (completion.result.isCancelled()) {
                throw new IOException("node " + completion.task.nodeId() + " has stopped serving");
            }
            TaskResult result = Futures.waitForResult(completion.result);
            run.handleResult(completion.task, Objects.requireNonNull(result.export()));
            hasUnsavedProgress = true;
            if (result.segment() != null) {
                addedSegments.add(result.segment());
                roundBytes += isCut ? result.segment().rowBytes() : 0;
            }
            if (!isCut) {
                deadline.recordProgress();
            }
        } catch (StoreRefusedException e) {
            throw e;
        } catch (ExportException e) {
            handleFailure(run, completion.task, e);
        } catch (IOException e) {
            handleFailure(
                    run,
                    completion.task,
                    new ExportException(String.valueOf(e.getMessage()), ExportException.Kind.UNAVAILABLE));
        }
        // A round is progress if it has shortened the next one much. Under load, every round finds some rows.
        if (isCut && !run.hasRunningTasks()) {
            if (roundBytes < lastRoundBytes / 2) {
                deadline.recordProgress();
                lastRoundBytes = roundBytes;
            }
            roundBytes = 0;
        }
    }

    /** The failure of a cut counts at the end of its round. */
    private void handleFailure(BackupRun run, BackupRun.Task task, ExportException failure) {
        run.handleFailure(task, failure);
        if (task.request().cursor() == null) {
            deadline.recordFailure(System.nanoTime());
        }
    }

    private void checkProgress(BackupRun run) throws IOException {
        if (run.hasRunningTasks()) {
            return;
        }
        String problem = viewProblem != null ? viewProblem : run.getProblem();
        if (problem != null) {
            lastProblem = problem;
            deadline.recordFailure(System.nanoTime());
        }
        // No task starts after the deadline, even if the problem has ended.
        if (deadline.hasPassed(System.nanoTime())) {
            throw new IOException("the backup has made no progress for "
                    + options.retryTimeout().toSeconds() + " s: " + lastProblem);
        }
    }
}
