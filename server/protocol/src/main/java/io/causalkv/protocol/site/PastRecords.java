package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.host.SitePastMirror;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.recovery.DiskVerifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The pasts that this node has saved as a registrar. Each is in the log and in the {@link SitePastMirror}, so that either
 * may be an old image. One copy alone proves nothing, because it may be that image.
 */
final class PastRecords {
    private final LocalNode node;
    private final DiskVerifier verifier;
    /** The newest past that was handed to {@code mirror}, which may not be durable yet. */
    private final Map<Integer, Context> submittedPastsBySiteId = new HashMap<>();

    private SitePastMirror mirror = SitePastMirror.NONE;

    PastRecords(LocalNode node, DiskVerifier verifier) {
        this.node = node;
        this.verifier = verifier;
    }

    void setMirror(SitePastMirror mirror) {
        this.mirror = mirror;
    }

    boolean isLogged(int siteId) {
        return node.state().findSitePast(siteId) != null;
    }

    boolean hasBothCopies(int siteId) {
        return isLogged(siteId) && mirror.findPast(siteId) != null;
    }

    /** Returns whether {@link #getPast} covers everything that this node has ever confirmed. */
    boolean isIntact(int siteId) {
        return verifier.isVerified() && hasBothCopies(siteId);
    }

    Context getPast(int siteId) {
        LogRecord.SitePastAdvanced logged = node.state().findSitePast(siteId);
        return getMirroredPast(siteId).uniteWith(logged == null ? Context.EMPTY : logged.past());
    }

    /** Returns an epoch before which all terms have ended, with pasts that {@link #getPast} covers. */
    int getTermEpoch(int siteId) {
        LogRecord.SitePastAdvanced logged = node.state().findSitePast(siteId);
        return logged == null ? 0 : logged.termEpoch();
    }

    /** Logs {@code past} and, in parallel, mirrors it. */
    void savePast(Registrars registrars, Context past, Runnable onDurable) {
        int[] pendingCount = {2};
        Runnable onCopySaved = () -> {
            if (--pendingCount[0] == 0) {
                onDurable.run();
            }
        };
        node.commits().stageRecord(new LogRecord.SitePastAdvanced(registrars.siteId(), registrars.termEpoch(), past));
        node.commits().runAfterCommit(onCopySaved);
        mirrorPast(registrars, past, onCopySaved);
    }

    /**
     * Adds the term's epoch to the mirrored past, if there is one, and returns whether that is durable. The node then
     * resumes no earlier term, even with a log from before the map of this one.
     */
    boolean fenceEarlierTerms(Registrars registrars) {
        Context durable = mirror.findPast(registrars.siteId());
        if (durable == null || durable.getEpoch() >= registrars.termEpoch()) {
            return true;
        }
        Context submitted = getMirroredPast(registrars.siteId());
        if (submitted.getEpoch() < registrars.termEpoch()) {
            mirrorPast(registrars, submitted, () -> {});
        }
        return false;
    }

    private void mirrorPast(Registrars registrars, Context past, Runnable onSaved) {
        Context fenced = past.withEpoch(Math.max(past.getEpoch(), registrars.termEpoch()));
        submittedPastsBySiteId.put(registrars.siteId(), fenced);
        mirror.savePast(registrars.siteId(), fenced, onSaved);
    }

    private Context getMirroredPast(int siteId) {
        return submittedPastsBySiteId.getOrDefault(
                siteId, Objects.requireNonNullElse(mirror.findPast(siteId), Context.EMPTY));
    }
}
