package io.causalkv.backup.task;

import org.jspecify.annotations.Nullable;

/**
 * The payload of the command {@code backup-task}. Its result is a {@link TaskStatus}.
 *
 * @param taskId random
 * @param spec starts the task; null to poll or cancel it
 */
record TaskRequest(long taskId, @Nullable TaskSpec spec, boolean cancelled) {
    static final String COMMAND = "backup-task";
}
