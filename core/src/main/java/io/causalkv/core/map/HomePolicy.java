package io.causalkv.core.map;

/**
 * What placement knows about the keys whose home is one site.
 *
 * @param weight their data and traffic, relative to other homes
 * @param allowedWriteMicros the write round trip that they may get in return for more even loads. In the default
 *     topology, 90 ms lowers the reads of an outage's busiest survivor from 3.4 to 2 times the usual. It is 0 by
 *     default, because the mean write then takes 13 ms longer; set it if nodes lack that headroom. See
 *     journal/placement.md
 */
public record HomePolicy(int weight, int allowedWriteMicros) {
    public static final HomePolicy DEFAULT = new HomePolicy(1, 0);
    public static final int MAX_WEIGHT = 1000;
}
