package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import io.causalkv.protocol.state.VersionList;
import org.jspecify.annotations.Nullable;

/**
 * Selects the unsettled version of a key that one session is shown.
 *
 * <p>It never hides a version that the session may have seen: one that the context names, or one at or below the view's
 * timestamp whose dependencies are visible. The view is the context united with the frontier. While the context is
 * short, it also shows newer versions whose dependencies are visible, so that most writes are visible on arrival.
 */
final class VersionSelector {
    /** Bounds the search for an optional version of a hot key. */
    private static final int MAX_OPTIONAL_STEPS = 16;

    private final Replica replica;
    private final Context context;
    private final Context frontier;
    private final long viewTimestamp;
    private @Nullable Context view;

    VersionSelector(Replica replica, Context context, Context frontier) {
        this.replica = replica;
        this.context = context;
        this.frontier = frontier;
        viewTimestamp = Math.max(context.getTimestamp(), frontier.getTimestamp());
    }

    /** Returns the version to show unless the stored row is newer, or null. */
    @Nullable
    UnsettledWrite selectWrite(Key key, boolean showsOptional) {
        VersionList versions = replica.getTable().findVersions(key);
        UnsettledWrite newest = versions == null ? null : findNewestVisible(versions, key, showsOptional);
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            UnsettledWrite named = dot.matchesLocator(key.getLocator()) ? findNamedWrite(dot) : null;
            UnsettledWrite item = named == null ? null : named.findItem(key);
            if (item != null && (newest == null || item.isNewerThan(newest))) {
                newest = item;
            }
        }
        return newest;
    }

    /** Returns the write that the context names. It is committed, although this replica may not know that yet. */
    @Nullable
    UnsettledWrite findNamedWrite(Dot dot) {
        OriginStream stream = replica.findStream(dot.origin());
        return stream == null ? null : stream.findWrite(dot.position());
    }

    /** Returns a position up to which the replica has no version of the key that is newer than {@code selected}. */
    long findNewestUntil(Key key, @Nullable UnsettledWrite selected) {
        VersionList versions = replica.getTable().findVersions(key);
        int index = versions == null || selected == null ? 0 : versions.findFirstAbove(selected.getTimestamp() - 1);
        long newestUntil = Long.MAX_VALUE;
        // The loop continues only past a transaction's result, which can be written after versions that are newer.
        for (;
                versions != null
                        && index < versions.size()
                        && versions.get(index).getTimestamp() < newestUntil;
                index++) {
            UnsettledWrite write = versions.get(index);
            if ((selected == null || write.isNewerThan(selected)) && versions.hasKey(index, key)) {
                newestUntil = Math.min(newestUntil, write.getEntry().version().getWriteTime());
            }
        }
        return newestUntil;
    }

    private @Nullable UnsettledWrite findNewestVisible(VersionList versions, Key key, boolean showsOptional) {
        int index = versions.size() - 1;
        for (int step = 0; showsOptional && step < MAX_OPTIONAL_STEPS && index >= 0; step++, index--) {
            if (isVisible(versions.get(index)) && versions.hasKey(index, key)) {
                return versions.get(index);
            }
        }
        for (index = Math.min(index, versions.findFirstAbove(viewTimestamp) - 1); index >= 0; index--) {
            if (versions.get(index).getPosition() <= viewTimestamp
                    && isVisible(versions.get(index))
                    && versions.hasKey(index, key)) {
                return versions.get(index);
            }
        }
        return null;
    }

    private boolean isVisible(UnsettledWrite write) {
        if (write.hasDependenciesWithin(frontier)) {
            return true;
        }
        if (write.getDependencyPosition() > viewTimestamp && !listsPosition(write.getDependencyPosition())) {
            return false;
        }
        Context dependencies = write.getEntry().dependencies();
        for (int index = 0; index < dependencies.getDotCount(); index++) {
            Dot dot = dependencies.getDot(index);
            if (dot.position() > viewTimestamp && !context.listsWrite(dot)) {
                return false;
            }
        }
        if (frontier.containsLimits(dependencies)) {
            return true;
        }
        view = view != null ? view : frontier.uniteWith(context.removeDots());
        return view.containsLimits(dependencies);
    }

    private boolean listsPosition(long position) {
        for (int index = 0; index < context.getDotCount(); index++) {
            if (context.getDot(index).position() == position) {
                return true;
            }
        }
        return false;
    }
}
