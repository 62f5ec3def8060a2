package io.causalkv.backup.repository;

import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.storage.engine.RangeFile;
import java.util.List;
import java.util.Set;

/**
 * A stored {@link RangeFile}.
 *
 * @param region selects its store in {@link RepositoryAddress#urlsByRegion}
 * @param runs contain all its partitions, and no partition of another shard
 */
public record DataFile(String name, String region, RangeFile contents, List<Run> runs, Set<String> keyspaces) {
    /** The partitions from {@code firstLocator} to {@code lastLocator}, inclusive, which are in one ring. */
    public record Run(long firstLocator, long lastLocator) {}

    public boolean overlapsLocators(LocatorSet locators) {
        return runs.stream().anyMatch(run -> locators.findCeiling(run.firstLocator) <= run.lastLocator);
    }

    public boolean isInsideLocators(LocatorSet locators) {
        return runs.stream().allMatch(run -> containsRun(locators, run));
    }

    private static boolean containsRun(LocatorSet locators, Run run) {
        long locator = run.firstLocator;
        while (locators.contains(locator)) {
            long runEnd = locators.findRunEnd(locator);
            if (runEnd >= run.lastLocator) {
                return true;
            }
            locator = Locator.toPartition(runEnd) + Locator.SORT_HASH_COUNT;
        }
        return false;
    }
}
