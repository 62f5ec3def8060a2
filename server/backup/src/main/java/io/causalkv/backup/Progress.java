package io.causalkv.backup;

/** Receives the progress of a long operation, often and from any thread. */
@FunctionalInterface
public interface Progress {
    long UNKNOWN_TOTAL = -1;
    Progress IGNORED = (_, _, _) -> {};

    void reportProgress(String phase, long itemCount, long totalItemCount);
}
