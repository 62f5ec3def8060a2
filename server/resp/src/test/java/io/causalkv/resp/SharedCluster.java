package io.causalkv.resp;

import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One cluster without WAN delay for all test classes that inject no fault. JUnit closes it after the last. */
final class SharedCluster implements BeforeAllCallback {
    private LocalCluster cluster;

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        ExtensionContext.Store store = context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL);
        cluster = store.get(SharedCluster.class, LocalCluster.class);
        if (cluster == null) {
            cluster = LocalCluster.startTemporary(TestClusters.createOptions().setWanDelay(false));
            store.put(SharedCluster.class, cluster);
        }
    }

    LocalCluster getCluster() {
        return cluster;
    }

    int getPort(String site) throws IOException {
        return TestClusters.getPort(cluster, site);
    }
}
