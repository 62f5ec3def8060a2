package io.causalkv.server.admin;

/**
 * The result of the command {@code snapshot.open}.
 *
 * @param completePosition the result of {@link AdminClient#fetchCompletePosition} at the instant of the snapshot
 */
public record SnapshotHandle(long id, int epoch, long completePosition) {}
