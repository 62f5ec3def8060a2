package io.causalkv.audit.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The sites and links that are down at one instant.
 *
 * @param outages those of the episode so far, including the ones that have ended
 * @param failedLinks pairs of sites between which at least one direction drops all traffic
 */
public record FaultState(List<Outage> outages, Set<Set<String>> failedLinks) {
    public static final FaultState NONE = new FaultState(List.of(), Set.of());

    /**
     * One outage of {@code site}, which failed between {@code beginMicros} and {@code completeMicros}.
     *
     * @param healMicros {@link #NOT_HEALED} while the site is down
     */
    public record Outage(String site, long beginMicros, long completeMicros, long healMicros) {
        public static final long NOT_HEALED = Long.MAX_VALUE;

        @JsonIgnore
        public boolean isActive() {
            return healMicros == NOT_HEALED;
        }
    }

    public boolean isSiteDown(String site) {
        return outages.stream()
                .anyMatch(outage -> outage.isActive() && outage.site().equals(site));
    }

    public boolean hasFailedLinkBetweenLiveSites() {
        return failedLinks.stream().anyMatch(link -> link.stream().noneMatch(this::isSiteDown));
    }

    /** Returns the state after a change that took from {@code beginMicros} to {@code completeMicros}. */
    public FaultState applyChange(
            Set<String> newDownSites, Set<Set<String>> newFailedLinks, long beginMicros, long completeMicros) {
        Stream<Outage> earlierOutages = outages.stream()
                .map(outage -> outage.isActive() && !newDownSites.contains(outage.site)
                        ? new Outage(outage.site, outage.beginMicros, outage.completeMicros, completeMicros)
                        : outage);
        Stream<Outage> newOutages = newDownSites.stream()
                .filter(site -> !isSiteDown(site))
                .map(site -> new Outage(site, beginMicros, completeMicros, Outage.NOT_HEALED));
        return new FaultState(Stream.concat(earlierOutages, newOutages).toList(), newFailedLinks);
    }
}
