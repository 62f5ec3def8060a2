package io.causalkv.core.map;

/**
 * The inclusive range of feature levels that a release supports. A level is a set of peer messages and stored formats.
 * The stored formats of the levels below {@code min} are still read.
 *
 * <p>A release that adds a message or a format raises {@code max}, and uses the addition only when {@link
 * ClusterProperties#featureLevel()} has reached that level. Its nodes can therefore replace older ones one at a time.
 */
public record FeatureLevels(int min, int max) {
    public static final FeatureLevels SUPPORTED = new FeatureLevels(4, 6);

    /** Returns whether every node of {@code map} understands the messages and stored formats of level 5. */
    public static boolean hasLevel5(ClusterMap map) {
        return map.getProperties().featureLevel() >= 5;
    }

    /** Returns whether every node of {@code map} understands the messages and stored formats of level 6. */
    public static boolean hasLevel6(ClusterMap map) {
        return map.getProperties().featureLevel() >= 6;
    }

    /** Returns the message of the refusal of {@code feature} under {@code map}, which is below level 5. */
    public static String describeMissingLevel5(String feature, ClusterMap map) {
        return feature + " needs feature level 5, and the cluster is at level "
                + map.getProperties().featureLevel() + "; upgrade every node, then run 'causalkv topology upgrade'";
    }

    public boolean contains(int featureLevel) {
        return min <= featureLevel && featureLevel <= max;
    }

    public boolean intersects(FeatureLevels other) {
        return Math.max(min, other.min) <= Math.min(max, other.max);
    }

    @Override
    public String toString() {
        return min == max ? "feature level " + min : "feature levels " + min + " to " + max;
    }
}
