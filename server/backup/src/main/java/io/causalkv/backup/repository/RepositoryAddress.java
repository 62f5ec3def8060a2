package io.causalkv.backup.repository;

import io.causalkv.backup.store.S3Credentials;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a repository is.
 *
 * @param urlsByRegion the stores for the rows of restricted keyspaces. The store of {@link #MAIN_REGION} has everything else
 */
public record RepositoryAddress(Map<String, String> urlsByRegion, S3Credentials credentials) {
    public static final String MAIN_REGION = "";

    public static RepositoryAddress of(String url, Map<String, String> regionalUrls, S3Credentials credentials) {
        var urlsByRegion = new TreeMap<>(regionalUrls);
        urlsByRegion.put(MAIN_REGION, url);
        return new RepositoryAddress(urlsByRegion, credentials);
    }

    /** Adds the regions of {@code recordedUrls} that this address lacks. */
    RepositoryAddress addRegions(Map<String, String> recordedUrls) {
        var united = new TreeMap<>(recordedUrls);
        united.putAll(urlsByRegion);
        return new RepositoryAddress(united, credentials);
    }
}
