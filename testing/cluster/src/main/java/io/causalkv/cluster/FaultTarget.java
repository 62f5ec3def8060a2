package io.causalkv.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.server.emulation.EmulationRules.Endpoint;
import io.causalkv.topology.Topology;
import io.causalkv.topology.yaml.Suggestions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * {@code group:NAME}, {@code site:NAME} or {@code node:SITE/INDEX}. Methods that resolve a target throw {@link
 * IllegalArgumentException} if it does not exist.
 *
 * @param name of the group or site
 * @param nodeIndex -1 unless the kind is NODE
 */
public record FaultTarget(Kind kind, String name, int nodeIndex) {
    private static final Pattern SYNTAX = Pattern.compile("(group|site):([^/]+)|node:([^/]+)/(\\d{1,9})");

    /** What the name refers to. */
    public enum Kind {
        GROUP,
        SITE,
        NODE
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static FaultTarget parseText(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "invalid target '%s'; expected group:NAME, site:NAME or node:SITE/INDEX".formatted(text));
        }
        return matcher.group(1) == null
                ? ofNode(matcher.group(3), Integer.parseInt(matcher.group(4)))
                : new FaultTarget(Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), matcher.group(2), -1);
    }

    public static FaultTarget ofNode(String site, int nodeIndex) {
        return new FaultTarget(Kind.NODE, site, nodeIndex);
    }

    /** Returns the group's sites, the site, or the node's site. */
    public List<Site> findSites(Topology topology) {
        if (kind != Kind.GROUP) {
            return List.of(topology.getSite(name));
        }
        Map<String, List<Site>> groups = topology.getFailureGroups();
        List<Site> sites = groups.get(name);
        if (sites == null) {
            throw new IllegalArgumentException(Suggestions.describeUnknown("failure group", name, groups.keySet()));
        }
        return sites;
    }

    public List<Node> findNodes(ClusterMap map) {
        List<Integer> siteIds =
                findSites(Topology.fromMap(map)).stream().map(Site::id).toList();
        List<Node> nodes = map.getNodes().stream()
                .filter(node -> siteIds.contains(node.siteId()) && (kind != Kind.NODE || node.index() == nodeIndex))
                .toList();
        if (kind == Kind.NODE && nodes.isEmpty()) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "site %s has no node with index %d", name, nodeIndex));
        }
        return nodes;
    }

    /** Returns the ends of the links that a partition of this target drops. Those of a site include its clients. */
    List<Endpoint> findEndpoints(ClusterMap map) {
        return findSites(Topology.fromMap(map)).stream()
                .map(site -> new Endpoint(site.name(), nodeIndex))
                .toList();
    }

    @JsonValue
    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + ":" + name + (kind == Kind.NODE ? "/" + nodeIndex : "");
    }
}
