package io.causalkv.core;

/**
 * The last-writer-wins order of the writes to one key. A client assigns it once per write, so retries are idempotent.
 *
 * @param timestamp microseconds of cluster time, above every position in the writer's context
 * @param id a random number that breaks ties
 * @param revision 0 for a plain write; orders the results of transactions that share a timestamp and an id
 */
public record Version(long timestamp, long id, long revision) implements Comparable<Version> {
    public Version {
        if (revision < 0) {
            throw new IllegalArgumentException("revision=" + revision + " is negative");
        }
    }

    /** Creates the version of a plain write. */
    public Version(long timestamp, long id) {
        this(timestamp, id, 0);
    }

    @Override
    public int compareTo(Version other) {
        if (timestamp != other.timestamp) {
            return Long.compare(timestamp, other.timestamp);
        }
        return id != other.id ? Long.compare(id, other.id) : Long.compare(revision, other.revision);
    }

    /** Returns whether a transaction wrote this version. Its timestamp then gives only its order, and may be of any age. */
    public boolean isResult() {
        return revision != 0;
    }

    /** Returns the cluster time of the write, in microseconds. It is below the position of every entry with this version. */
    public long getWriteTime() {
        return Math.max(timestamp, revision);
    }

    public boolean isNewerThan(Version other) {
        return compareTo(other) > 0;
    }

    @Override
    public String toString() {
        return "Version[timestamp=" + timestamp + ", id=" + id + (revision == 0 ? "" : ", revision=" + revision) + "]";
    }
}
