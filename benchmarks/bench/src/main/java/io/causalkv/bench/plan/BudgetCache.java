package io.causalkv.bench.plan;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Computes each {@link LatencyBudget} once per cluster map. Not thread-safe. */
public final class BudgetCache {
    private final FaultSchedule schedule;
    /** By period; an array is indexed by shard id and site id. */
    private final IdentityHashMap<FaultPeriod, @Nullable LatencyBudget[]> tables = new IdentityHashMap<>();

    private ClusterMap map;

    public BudgetCache(RunPlan plan) {
        schedule = plan.schedule();
        map = plan.map();
    }

    /** Uses {@code candidate} from now on if it is newer than the current map. */
    public void updateMap(ClusterMap candidate) {
        if (candidate.getEpoch() > map.getEpoch()) {
            map = candidate;
            tables.clear();
        }
    }

    /** Returns a site of the current map, which may have been added during the run. */
    public Site getSite(int siteId) {
        return map.getSites().get(siteId);
    }

    public LatencyBudget getBudget(Site site, Key key, long timeMicros) {
        FaultPeriod period = schedule.getPeriodAt(timeMicros);
        int siteCount = map.getSites().size();
        @Nullable LatencyBudget[] table = tables.get(period);
        if (table == null) {
            table = new LatencyBudget[map.getShards().size() * siteCount];
            tables.put(period, table);
        }
        Shard shard = RunPlan.getShard(map, key);
        int index = shard.id() * siteCount + site.id();
        LatencyBudget budget = table[index];
        if (budget == null) {
            budget = LatencyBudget.computeBudget(map, period, map.getSites().get(site.id()), shard);
            table[index] = budget;
        }
        return budget;
    }
}
