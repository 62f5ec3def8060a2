package io.causalkv.bench.workload;

/**
 * The purchases of a workload.
 *
 * @param home the home site of the listings
 * @param stock the initial units of each listing
 * @param buyerCount the most purchases in progress
 * @param rate purchases per second in the whole cluster, while enough buyers are idle
 */
public record Checkout(String home, int listingCount, int stock, int buyerCount, double rate) {
    public static final int MAX_LISTINGS = 100_000;
    public static final int MAX_BUYERS = 100_000;
}
