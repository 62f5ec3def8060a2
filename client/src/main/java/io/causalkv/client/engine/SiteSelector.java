package io.causalkv.client.engine;

import io.causalkv.client.engine.Binding.Health;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the site through which operations go. While the bound site is not available it probes all others and rebinds
 * to a near one. While it is away from the preferred site it probes that one, and returns to it gradually.
 */
final class SiteSelector {
    /** How long an available candidate waits for a better one that has not answered yet. */
    private static final long CANDIDATE_WAIT_MICROS = 60_000;

    /** Puts the sites that share a failure group with the failed one last: they may not have noticed yet. */
    private static final long SHARED_GROUP_PENALTY_MICROS = 1_000_000;

    /** How long the preferred site must be available before the return starts. */
    private static final long STABLE_MICROS = 1_000_000;

    /** How long the other site stays bound after the return, for the operations in progress. */
    private static final long DRAIN_MICROS = 2_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Dispatcher dispatcher;
    private final int preferredSiteId;

    /** All open bindings. While the current one is not available, they are in order of preference. */
    private final List<Binding> bindings = new ArrayList<>();

    private Binding current;
    private Binding preferred;
    private boolean searching;
    private long rebindMicros = NEVER;
    private long returnStartMicros = NEVER;

    SiteSelector(Dispatcher dispatcher, int preferredSiteId) {
        this.dispatcher = dispatcher;
        this.preferredSiteId = preferredSiteId;
        preferred = openBinding(preferredSiteId);
        current = preferred;
    }

    Binding getCurrent() {
        return current;
    }

    int getPreferredSiteId() {
        return preferredSiteId;
    }

    /** Returns the binding for a new operation. During a return, a growing share goes to the preferred site. It starts slowly, because a restarted node has neither compiled code nor cached rows. */
    Binding selectBinding(long nowMicros) {
        if (nowMicros < returnStartMicros) {
            return current;
        }
        double progress = (double) (nowMicros - returnStartMicros + 1) / (dispatcher.config.returnPeriodMicros() + 1);
        return dispatcher.host.getRandom().nextDouble() < progress * progress * progress ? preferred : current;
    }

    void handleMapChange() {
        bindings.forEach(Binding::handleMapChange);
        if (searching) {
            stopSearch(); // The next search includes the map's new sites.
        }
    }

    void handleTick(long nowMicros, long elapsedMicros) {
        for (int index = 0; index < bindings.size(); index++) {
            bindings.get(index).handleTick(nowMicros, elapsedMicros, bindings.get(index) == current);
        }
        if (!dispatcher.config.rebindEnabled() || dispatcher.getTerminalFailure() != null) {
            return;
        }
        if (current.getHealth() == Health.AVAILABLE) {
            if (searching) {
                stopSearch();
            }
            if (current != preferred) {
                advanceReturn(nowMicros);
            }
        } else if (current.getHealth() != Health.UNKNOWN) {
            if (!searching && !dispatcher.pings.isIdle()) {
                startSearch();
            }
            advanceSearch(nowMicros);
        }
    }

    private Binding openBinding(int siteId) {
        var binding = new Binding(dispatcher, siteId);
        bindings.add(binding);
        return binding;
    }

    private void startSearch() {
        searching = true;
        returnStartMicros = NEVER;
        List<Site> sites = dispatcher.getMap().getSites();
        long[] costs = new long[sites.size()];
        for (Site site : sites) {
            if (site.id() == preferredSiteId || site.id() == current.getSite().id()) {
                continue;
            }
            // The random factor spreads the clients of a failed site over the sites at similar distances.
            costs[site.id()] = 1
                    + dispatcher.applyJitter(
                            preferred.getSite().roundTripMicros().get(site.id()))
                    + (site.isIndependentOf(current.getSite()) ? 0 : SHARED_GROUP_PENALTY_MICROS);
            openBinding(site.id());
        }
        bindings.sort(
                Comparator.comparingLong(binding -> costs[binding.getSite().id()]));
    }

    private void advanceSearch(long nowMicros) {
        Binding best = current;
        boolean unknownSeen = false;
        for (Binding candidate : bindings) {
            if (candidate.getHealth() == Health.UNKNOWN) {
                unknownSeen |= best.getHealth() != Health.AVAILABLE;
            } else if (candidate.getHealth().compareTo(best.getHealth()) > 0) {
                best = candidate;
            }
        }
        if (best == current || (unknownSeen && best.getHealth() != Health.AVAILABLE)) {
            rebindMicros = NEVER;
            return;
        }
        rebindMicros = Math.min(rebindMicros, nowMicros + CANDIDATE_WAIT_MICROS);
        if (!unknownSeen || nowMicros >= rebindMicros) {
            dispatcher.counters.rebindCount++;
            Site failedSite = current.getSite();
            moveToBinding(best);
            abandonAttempts(failedSite);
            dispatcher.operations.visitAll(operation -> operation.handleRebind(nowMicros));
        }
    }

    private void stopSearch() {
        searching = false;
        rebindMicros = NEVER;
        List<Binding> unused = bindings.stream()
                .filter(binding -> binding != current && binding != preferred)
                .toList();
        bindings.removeAll(unused);
        unused.forEach(Binding::closeBinding);
    }

    private void advanceReturn(long nowMicros) {
        long periodMicros = dispatcher.config.returnPeriodMicros();
        if (preferred.getHealth() != Health.AVAILABLE) {
            returnStartMicros = NEVER;
        } else if (returnStartMicros == NEVER) {
            returnStartMicros =
                    nowMicros + STABLE_MICROS + dispatcher.host.getRandom().nextLong(periodMicros / 2 + 1);
        } else if (nowMicros > returnStartMicros + periodMicros + DRAIN_MICROS) {
            returnStartMicros = NEVER;
            moveToBinding(preferred);
        }
    }

    /**
     * Closes the connections on which attempts wait in vain, so that those are sent again at once. One with an attempt that cannot be
     * repeated stays open, since only its reply can tell the outcome.
     */
    private void abandonAttempts(Site failedSite) {
        dispatcher.links.removeLinks(
                link -> link.hasAttempts()
                        && (link.isSilent() || !link.isReady() || link.node.siteId() == failedSite.id())
                        && dispatcher.listAttempts(link).stream().allMatch(attempt -> attempt.operation.isIdempotent()),
                new Failure(ErrorCode.UNREACHABLE, "the client left site " + failedSite.name()));
    }

    private void moveToBinding(Binding target) {
        Binding previous = current;
        current = target;
        if (previous == preferred) {
            preferred = openBinding(preferredSiteId);
        }
        stopSearch();
    }
}
