package io.causalkv.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupQuorumTest {
    @Test
    void needsThreeOfFiveGroups() {
        GroupQuorum quorum = createQuorum("a", "b", "c", "d", "e");

        assertThat(quorum.isMetBy(IntStream.of(0, 1))).isFalse();
        assertThat(quorum.isMetBy(IntStream.of(0, 1, 4))).isTrue();
    }

    @Test
    void needsTwoOfFourGroups() {
        GroupQuorum quorum = createQuorum("a", "b", "c", "d");

        assertThat(quorum.isMetBy(IntStream.of(0))).isFalse();
        assertThat(quorum.isMetBy(IntStream.of(0, 3))).isTrue();
    }

    @Test
    void countsSitesThatShareAnyGroupOnce() {
        GroupQuorum quorum = createQuorum("a", "b", "c", "d", "e", "a b", "a");

        assertThat(quorum.isMetBy(IntStream.of(0, 6, 1))).isFalse();
        assertThat(quorum.isMetBy(IntStream.of(5, 0, 2))).isFalse();
    }

    @Test
    void findsIndependentSitesThatGreedySelectionWouldMiss() {
        GroupQuorum quorum = createQuorum("a b", "a", "b", "c", "d", "e");

        assertThat(quorum.isMetBy(IntStream.of(0, 1, 2, 3))).isTrue();
    }

    @Test
    void ignoresNodesOutsideTheMap() {
        assertThat(createQuorum("a", "b", "c").isMetBy(IntStream.of(0, 99))).isFalse();
    }

    @Test
    void requiresNoAddedSiteThatHasNoReplicaYet() {
        ClusterMap map = createMap("a", "b", "c", "d", "e");
        var shard = new Shard(
                0,
                Shard.NO_PARENT,
                0,
                Stream.of(0, 1, 2).map(Member::createFounder).toList());
        List<LeaseGrantorTerm> addedTerms =
                List.of(new LeaseGrantorTerm(3, 1, List.of(3)), new LeaseGrantorTerm(4, 1, List.of(4)));

        GroupQuorum quorum = GroupQuorum.createForCluster(map.withShards(List.of(shard))
                .withProperties(map.getProperties().withLeaseGrantorTerms(addedTerms)));

        assertThat(quorum.isMetBy(IntStream.of(0, 1))).isTrue();
        assertThat(quorum.isMetBy(IntStream.of(0))).isFalse();
    }

    private static GroupQuorum createQuorum(String... groupLists) {
        return new GroupQuorum(createMap(groupLists), IntStream.range(0, groupLists.length));
    }

    /** Creates one site and node for each element of {@code groupLists}, whose groups are separated by spaces. */
    private static ClusterMap createMap(String... groupLists) {
        var sites = new ArrayList<Site>();
        var nodes = new ArrayList<Node>();
        for (int id = 0; id < groupLists.length; id++) {
            sites.add(new Site(
                    id,
                    "site" + id,
                    "region",
                    List.of(groupLists[id].split(" ", -1)),
                    Collections.nCopies(groupLists.length, 0)));
            nodes.add(new Node(id, id, 0, "localhost", 1000 + id, 0, 0, 0));
        }
        return new ClusterMap(1, 0, sites, nodes, List.of(), List.of(), List.of());
    }
}
