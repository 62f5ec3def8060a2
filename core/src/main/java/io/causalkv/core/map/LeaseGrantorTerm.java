package io.causalkv.core.map;

import io.causalkv.core.context.NodeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * The nodes that record the session of one site, from the map of {@code firstEpoch} until the site's next term: up to
 * {@link #MAX_NODE_COUNT} of its own, and in a smaller site some of the nearest other sites, which decide between the
 * halves of a divided site. The site's own nodes are always a majority.
 *
 * @param nodeIds in ascending order
 * @param uninformedIds the members of an ended term that may be running without a map of its end, or none if those are
 *     no majority. One that was removed as dead stays here until an operator confirms that it has stopped
 */
public record LeaseGrantorTerm(int siteId, int firstEpoch, List<Integer> nodeIds, NodeSet uninformedIds) {
    /** With 4% of all nodes down, one site in 90,000 lacks a majority of this many. */
    private static final int MAX_NODE_COUNT = 9;

    public LeaseGrantorTerm {
        nodeIds = List.copyOf(nodeIds);
    }

    public LeaseGrantorTerm(int siteId, int firstEpoch, List<Integer> nodeIds) {
        this(siteId, firstEpoch, nodeIds, NodeSet.EMPTY);
    }

    /** Returns the site's terms, with the current one last. The oldest ones may have been dropped. */
    public static List<LeaseGrantorTerm> listTerms(ClusterMap map, int siteId) {
        List<LeaseGrantorTerm> terms = map.getProperties().leaseGrantorTerms().stream()
                .filter(term -> term.siteId == siteId)
                .toList();
        return terms.isEmpty()
                ? List.of(new LeaseGrantorTerm(siteId, 0, selectNodeIds(map.getSites(), map.getNodes(), siteId)))
                : terms;
    }

    /** Returns the former lease grantors of {@code siteId} that were removed as dead, and may still serve its session. */
    public static NodeSet findUnconfirmedNodeIds(ClusterMap map, int siteId) {
        return NodeSet.of(map.getProperties().leaseGrantorTerms().stream()
                .filter(term -> term.siteId == siteId)
                .flatMapToInt(term -> term.uninformedIds.stream())
                .filter(id -> map.findNode(id) == null)
                .toArray());
    }

    /** Returns the removed nodes for which the session of a site with nodes waits, in ascending order. */
    public static List<Integer> listUnconfirmedNodeIds(ClusterMap map) {
        return map.getNodes().stream()
                .mapToInt(Node::siteId)
                .distinct()
                .flatMap(siteId -> findUnconfirmedNodeIds(map, siteId).stream())
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    /** Returns {@code map} in which the removed nodes {@code stoppedIds} are not uninformed, without the terms that this ends. */
    public static ClusterMap recordStops(ClusterMap map, NodeSet stoppedIds) {
        List<LeaseGrantorTerm> recorded = new ArrayList<>();
        for (Site site : map.getSites()) {
            List<LeaseGrantorTerm> terms = new ArrayList<>(map.getProperties().leaseGrantorTerms());
            terms.removeIf(term -> term.siteId != site.id());
            terms.replaceAll(term -> term.removeInformedIds(stoppedIds::contains));
            removeDepartedTerms(terms, map);
            recorded.addAll(terms);
        }
        return map.withProperties(map.getProperties().withLeaseGrantorTerms(recorded));
    }

    /**
     * Returns {@code next}, the successor of {@code current}, with a new term for each site whose lease grantors change.
     *
     * @param candidates the nodes of {@code next} that may be lease grantors
     * @param hasStarted false for the id of a candidate that may never have run
     * @param expectsStarts whether more candidates are likely to start within seconds
     * @param reportedEpochs maps a node id to the epoch of a map that the node has, or to 0
     */
    public static ClusterMap recordTerms(
            ClusterMap current,
            ClusterMap next,
            List<Node> candidates,
            IntPredicate hasStarted,
            boolean expectsStarts,
            IntUnaryOperator reportedEpochs) {
        List<LeaseGrantorTerm> recorded = new ArrayList<>();
        for (Site site : next.getSites()) {
            List<LeaseGrantorTerm> terms = new ArrayList<>(listTerms(current, site.id()));
            LeaseGrantorTerm last = terms.get(terms.size() - 1);
            List<Integer> nodeIds = last.selectSuccessorIds(next.getSites(), candidates, hasStarted, expectsStarts);
            if (!nodeIds.equals(last.nodeIds)) {
                NodeSet memberIds =
                        NodeSet.of(last.nodeIds.stream().mapToInt(id -> id).toArray());
                terms.set(terms.size() - 1, last.withUninformedIds(memberIds));
                terms.add(new LeaseGrantorTerm(site.id(), next.getEpoch(), nodeIds));
            }
            for (int index = 0; index + 1 < terms.size(); index++) {
                int endEpoch = terms.get(index + 1).firstEpoch;
                terms.set(index, terms.get(index).removeInformedIds(id -> reportedEpochs.applyAsInt(id) >= endEpoch));
            }
            removeDepartedTerms(terms, next);
            // listTerms derives an unrecorded term of epoch 0 from all nodes of the map.
            if (terms.get(terms.size() - 1).firstEpoch > 0
                    || !nodeIds.equals(selectNodeIds(next.getSites(), next.getNodes(), site.id()))) {
                recorded.addAll(terms);
            }
        }
        return next.withProperties(next.getProperties().withLeaseGrantorTerms(recorded));
    }

    public LeaseGrantorTerm withUninformedIds(NodeSet newUninformedIds) {
        return new LeaseGrantorTerm(siteId, firstEpoch, nodeIds, newUninformedIds);
    }

    /** Returns this term without the uninformed members that satisfy {@code isInformed}, or with none if a minority is left. */
    private LeaseGrantorTerm removeInformedIds(IntPredicate isInformed) {
        int[] remainingIds = uninformedIds.stream().filter(isInformed.negate()).toArray();
        return withUninformedIds(2 * remainingIds.length > nodeIds.size() ? NodeSet.of(remainingIds) : NodeSet.EMPTY);
    }

    /**
     * Each new term delays the site's commands. While a preferred node has not started, this one therefore ends only if it
     * has lost a member, or if the starts have paused and its successor has more started members. That successor has no
     * others, unless the site has no started node.
     */
    private List<Integer> selectSuccessorIds(
            List<Site> sites, List<Node> candidates, IntPredicate hasStarted, boolean expectsStarts) {
        List<Integer> preferredIds = selectNodeIds(sites, candidates, siteId);
        if (preferredIds.stream().allMatch(hasStarted::test)) {
            return preferredIds;
        }
        List<Integer> startedIds = selectNodeIds(
                sites,
                candidates.stream().filter(node -> hasStarted.test(node.id())).toList(),
                siteId);
        boolean isComplete =
                !nodeIds.isEmpty() && candidates.stream().map(Node::id).toList().containsAll(nodeIds);
        if (isComplete
                && (expectsStarts
                        || startedIds.size()
                                <= nodeIds.stream().filter(hasStarted::test).count())) {
            return nodeIds;
        }
        return startedIds.isEmpty() ? preferredIds : startedIds;
    }

    private static void removeDepartedTerms(List<LeaseGrantorTerm> terms, ClusterMap map) {
        while (terms.size() > 1 && terms.get(0).hasLeftMap(map)) {
            terms.remove(0);
        }
    }

    /** Returns whether the term grants no lease, and too few members remain in {@code map} to supply the session's past. */
    private boolean hasLeftMap(ClusterMap map) {
        long remainingCount =
                nodeIds.stream().filter(id -> map.findNode(id) != null).count();
        return nodeIds.isEmpty() || (uninformedIds.isEmpty() && 2 * remainingCount < nodeIds.size());
    }

    private static List<Integer> selectNodeIds(List<Site> sites, List<Node> candidates, int siteId) {
        List<Integer> ownIds =
                rankNodes(candidates, siteId, siteId).limit(MAX_NODE_COUNT).toList();
        if (ownIds.isEmpty()) {
            return ownIds;
        }
        Stream<Integer> remoteIds = rankOtherSites(sites, candidates, sites.get(siteId))
                .flatMap(site -> rankNodes(candidates, site.id(), siteId).limit(1))
                .limit(Math.min(ownIds.size() - 1, MAX_NODE_COUNT - ownIds.size()));
        return Stream.concat(ownIds.stream(), remoteIds).sorted().toList();
    }

    /** Orders the nodes of {@code siteId} by a hash, since nodes with consecutive ids tend to fail together. */
    private static Stream<Integer> rankNodes(List<Node> candidates, int siteId, int hashSeed) {
        return candidates.stream()
                .filter(node -> node.siteId() == siteId)
                .map(Node::id)
                .sorted(Comparator.comparingInt(id -> (id + (hashSeed << 16)) * 0x9E3779B9));
    }

    /** Orders by distance, but first the sites that share no failure group with {@code site} or with each other. */
    private static Stream<Site> rankOtherSites(List<Site> sites, List<Node> candidates, Site site) {
        List<Site> nearestFirst = candidates.stream()
                .map(Node::siteId)
                .distinct()
                .sorted(Comparator.comparing(site.roundTripMicros()::get))
                .map(sites::get)
                .toList();
        var independent = new ArrayList<>(List.of(site));
        for (Site candidate : nearestFirst) {
            if (independent.stream().allMatch(candidate::isIndependentOf)) {
                independent.add(candidate);
            }
        }
        return Stream.concat(independent.stream(), nearestFirst.stream())
                .distinct()
                .skip(1);
    }
}
