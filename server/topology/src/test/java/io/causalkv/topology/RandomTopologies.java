package io.causalkv.topology;

import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates feasible topologies with overlapping failure groups and region restrictions. */
public final class RandomTopologies {
    private RandomTopologies() {}

    public static Topology createTopology(Random random) {
        while (true) {
            int siteCount = 3 + random.nextInt(12);
            int groupCount = random.nextInt(4);
            int[] coordinates = random.ints(siteCount, 0, 200_000).toArray();
            List<Site> sites = new ArrayList<>();
            for (int coordinate : coordinates) {
                sites.add(new Site(
                        sites.size(),
                        "site" + sites.size(),
                        coordinate < 100_000 ? "west" : "east",
                        IntStream.range(0, groupCount)
                                .filter(_ -> random.nextInt(4) == 0)
                                .mapToObj(group -> "group" + group)
                                .toList(),
                        IntStream.of(coordinates)
                                .mapToObj(other -> Math.abs(other - coordinate))
                                .toList()));
            }
            List<Keyspace> keyspaces =
                    List.of(createKeyspace("", random), createKeyspace("a", random), createKeyspace("b", random));
            if (keyspaces.stream().allMatch(keyspace -> isPlaceable(keyspace, sites))) {
                return new Topology("random", sites, keyspaces);
            }
        }
    }

    public static Keyspace createKeyspace(String name, Random random) {
        return new Keyspace(name, 3 + random.nextInt(2), random.nextInt(5) == 0 ? List.of("west") : List.of());
    }

    private static boolean isPlaceable(Keyspace keyspace, List<Site> sites) {
        try {
            TopologyRules.checkPlaceable(keyspace, sites);
            return true;
        } catch (TopologyException exception) {
            return false;
        }
    }
}
