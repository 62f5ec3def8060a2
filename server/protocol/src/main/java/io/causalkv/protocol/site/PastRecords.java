package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.host.SiteContextMirror;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.recovery.DiskVerifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The pasts that this node has saved as a lease grantor. Each is in the log and in the {@link SiteContextMirror}, so that either
 * may be an old image. One copy alone proves nothing, because it may be that image. Nor do two copies from before a reboot,
 * which may be an image of the whole machine, or from before the start of a clone ({@link CopyRegistry}).
 */
final class PastRecords {

    /** A call of {@link #savePast} or {@link #savePartialPast} that has not ended. */
    private static final class Save {
        private final int siteId;
        private final Runnable onDurable;
        private boolean logged;
        private boolean deferred;
        private boolean mirrored;

        Save(int siteId, Runnable onDurable) {
            this.siteId = siteId;
            this.onDurable = onDurable;
        }
    }

    private final LocalNode node;
    private final DiskVerifier verifier;
    private final FrontierTracker tracker;
    private final CopyRegistry copies;
    /** The newest past that was handed to {@code mirror}, which may not be durable yet. */
    private final Map<Integer, Context> submittedPastsBySiteId = new HashMap<>();

    private final List<Save> pendingSaves = new ArrayList<>();
    /** The newest record of each site that was saved while the log was stalled. */
    private final Map<Integer, LogRecord.SiteContextAdvanced> deferredRecordsBySiteId = new TreeMap<>();

    private SiteContextMirror mirror = SiteContextMirror.NONE;

    PastRecords(LocalNode node, DiskVerifier verifier, FrontierTracker tracker, CopyRegistry copies) {
        this.copies = copies;
        this.tracker = tracker;
        this.node = node;
        this.verifier = verifier;
    }

    void setMirror(SiteContextMirror mirror) {
        this.mirror = mirror;
    }

    boolean isLogged(int siteId) {
        return node.state().findSiteContext(siteId) != null;
    }

    /** Returns whether both copies exist, and cannot both be from an image. */
    boolean hasCurrentCopies(int siteId) {
        return isLogged(siteId) && mirror.findPast(siteId) != null && !mayBeFromImage(siteId);
    }

    /** Returns whether {@link #getPast} covers everything that this node has ever confirmed. */
    boolean isIntact(int siteId) {
        // A stalled log cannot conclude the verification, but the peers' statuses still expose a rollback.
        boolean isUnrefuted = SiteFrontier.isLogStalled(node) && tracker.isConnected() && verifier.allowsReads();
        return (verifier.isVerified() || isUnrefuted) && copies.isRegistered() && hasCurrentCopies(siteId);
    }

    Context getPast(int siteId) {
        LogRecord.SiteContextAdvanced logged = node.state().findSiteContext(siteId);
        return getMirroredPast(siteId).uniteWith(logged == null ? Context.EMPTY : logged.past());
    }

    /** Returns an epoch before which all terms have ended, with pasts that {@link #getPast} covers. */
    int getTermEpoch(int siteId) {
        LogRecord.SiteContextAdvanced logged = node.state().findSiteContext(siteId);
        return logged == null ? 0 : logged.termEpoch();
    }

    /** Logs {@code past} and, in parallel, mirrors it. While the log is stalled, the mirror alone makes it durable. */
    void savePast(LeaseGrantors leaseGrantors, Context past, Runnable onDurable) {
        var save = new Save(leaseGrantors.siteId(), onDurable);
        var record = new LogRecord.SiteContextAdvanced(save.siteId, leaseGrantors.termEpoch(), past);
        pendingSaves.add(save);
        if (canBypassLog(save.siteId)) {
            // A record for each round would accumulate in memory for as long as the stall lasts.
            deferredRecordsBySiteId.put(save.siteId, record);
            save.deferred = true;
        } else {
            deferredRecordsBySiteId.remove(save.siteId);
            node.commits().stageRecord(record);
            node.commits().runAfterCommit(() -> {
                save.logged = true;
                finishSave(save);
            });
        }
        mirrorPast(leaseGrantors, past, () -> {
            save.mirrored = true;
            finishSave(save);
        });
    }

    /**
     * Saves what a lease grantor confirms before it has recovered. A record that is intact stays so, and no other becomes
     * intact: the log is not written, and neither is a mirror that has no copy.
     */
    void savePartialPast(LeaseGrantors leaseGrantors, Context past, Runnable onDurable) {
        var save = new Save(leaseGrantors.siteId(), onDurable);
        save.deferred = true;
        pendingSaves.add(save);
        if (mirror.findPast(save.siteId) == null && !submittedPastsBySiteId.containsKey(save.siteId)) {
            save.mirrored = true;
        } else {
            mirrorPast(leaseGrantors, past, () -> save.mirrored = true);
        }
    }

    void handleTick() {
        List.copyOf(pendingSaves).forEach(this::finishSave);
        if (!SiteFrontier.isLogStalled(node)) {
            deferredRecordsBySiteId.values().forEach(node.commits()::stageRecord);
            deferredRecordsBySiteId.clear();
        }
    }

    /**
     * Adds the term's epoch to the mirrored past, if there is one, and returns whether that is durable. The node then
     * resumes no earlier term, even with a log from before the map of this one.
     */
    boolean fenceEarlierTerms(LeaseGrantors leaseGrantors) {
        Context durable = mirror.findPast(leaseGrantors.siteId());
        if (durable == null || durable.getEpoch() >= leaseGrantors.termEpoch()) {
            return true;
        }
        Context submitted = getMirroredPast(leaseGrantors.siteId());
        if (submitted.getEpoch() < leaseGrantors.termEpoch()) {
            mirrorPast(leaseGrantors, submitted, () -> {});
        }
        return false;
    }

    private void finishSave(Save save) {
        if (save.mirrored && (save.logged || save.deferred || canBypassLog(save.siteId)) && pendingSaves.remove(save)) {
            if (save.logged) {
                save.onDurable.run();
            } else {
                node.disk().advanceCounter(save.onDurable);
            }
        }
    }

    private boolean canBypassLog(int siteId) {
        return SiteFrontier.isLogStalled(node) && isLogged(siteId);
    }

    /** A recovery adds a frontier to the past that is above every position from before the start. */
    private boolean mayBeFromImage(int siteId) {
        LogRecord.SiteContextAdvanced logged = node.state().findSiteContext(siteId);
        long unverifiedMicros = copies.getUnverifiedMicros();
        return unverifiedMicros > 0
                && logged != null
                && logged.past().getTimestamp()
                        < unverifiedMicros + node.config().maxClockAheadMicros();
    }

    private void mirrorPast(LeaseGrantors leaseGrantors, Context past, Runnable onSaved) {
        Context fenced = past.withEpoch(Math.max(past.getEpoch(), leaseGrantors.termEpoch()));
        submittedPastsBySiteId.put(leaseGrantors.siteId(), fenced);
        mirror.savePast(leaseGrantors.siteId(), fenced, onSaved);
    }

    private Context getMirroredPast(int siteId) {
        return submittedPastsBySiteId.getOrDefault(
                siteId, Objects.requireNonNullElse(mirror.findPast(siteId), Context.EMPTY));
    }
}
