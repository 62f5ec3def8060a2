package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes that a replica lacks for one read. The read removes those that cannot affect its result. */
final class MissingWrites {
    /** The context may depend on these, so the result needs a newer version of each key. */
    private final List<Dot> requiredDots = new ArrayList<>();

    /** The context does not depend on these, but their keys must not be reported as absent. */
    private final List<Dot> uncoveredDots = new ArrayList<>();

    /** Adds {@code dot} to {@code missing}, or to a new instance if that is null. */
    static MissingWrites addDot(@Nullable MissingWrites missing, Dot dot, boolean required) {
        MissingWrites result = missing != null ? missing : new MissingWrites();
        (required ? result.requiredDots : result.uncoveredDots).add(dot);
        return result;
    }

    /** Removes the writes of all keys but {@code key}, and those that its {@code version} supersedes. */
    void restrictToKey(Key key, @Nullable Version version) {
        requiredDots.removeIf(dot -> !dot.mayNameKey(key) || (version != null && isSuperseded(dot, version)));
        uncoveredDots.removeIf(dot -> !dot.mayNameKey(key) || version != null);
    }

    /** Removes the writes of {@code key} that its {@code version} supersedes. */
    void removeSuperseded(Key key, Version version) {
        requiredDots.removeIf(dot -> isSuperseded(dot, version) && dot.namesKey(key));
        uncoveredDots.removeIf(dot -> dot.namesKey(key));
    }

    /** Removes the writes of {@code key}, which is not read. */
    void removeKey(Key key) {
        requiredDots.removeIf(dot -> dot.namesKey(key));
        uncoveredDots.removeIf(dot -> dot.namesKey(key));
    }

    /** Returns the refusal for the newest remaining write, or null if none remains. */
    @Nullable
    Refusal toRefusal(LocalNode node) {
        return Stream.concat(requiredDots.stream(), uncoveredDots.stream())
                .max(Dot::compareTo)
                .map(dot -> new Refusal(
                        ErrorCode.REPLICA_BEHIND,
                        "node " + node.id() + " has not received a write at position " + dot.position()
                                + (requiredDots.contains(dot)
                                        ? " that the session depends on"
                                        : ", and cannot tell whether its key exists"),
                        node.clock().getTimeMicros() - dot.position() < node.getTimeoutMicros()))
                .orElse(null);
    }

    /** A write's version is older than its position. */
    private static boolean isSuperseded(Dot dot, Version version) {
        return version.timestamp() > dot.position();
    }
}
