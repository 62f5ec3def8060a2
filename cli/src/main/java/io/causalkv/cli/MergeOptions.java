package io.causalkv.cli;

import io.causalkv.client.model.Address;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.LostShards;
import io.causalkv.server.admin.MergeSource;
import io.causalkv.server.admin.NodeSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin of the commands that merge lost shards: {@code accept-loss} and {@code backup restore}. */
final class MergeOptions {
    @Option(
            names = "--source",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Also merge the rows of this removed node, or of one started with --salvage. Repeatable.")
    private List<String> addresses = new ArrayList<>();

    @Option(
            names = "--allow-outdated-sources",
            description =
                    "Restore the keys that only an outdated --source has, although some may have been deleted since.")
    private boolean allowsOutdatedSources;

    /** The open connections to the sources. */
    record Sources(List<NodeSource> nodes) implements AutoCloseable {
        List<MergeSource> toList() {
            return List.copyOf(nodes);
        }

        @Override
        public void close() {
            nodes.forEach(node -> node.connection().close());
        }
    }

    boolean allowsOutdatedSources() {
        return allowsOutdatedSources;
    }

    boolean hasSources() {
        return !addresses.isEmpty();
    }

    /** {@code connection} must have reached the cluster, so that a node of another one is refused. */
    Sources connectToSources(ConnectionOptions connection) throws IOException {
        var sources = new Sources(new ArrayList<>());
        for (Address address :
                addresses.stream().map(Address::parseText).distinct().toList()) {
            try {
                sources.nodes.add(new NodeSource("--source " + address, connection.connectToSeed(address)));
                AdminClient.awaitResult(sources.nodes.getLast().connection().fetchState());
            } catch (IOException e) {
                sources.close();
                throw new IOException("cannot read --source " + address + ": " + e.getMessage(), e);
            }
        }
        return sources;
    }

    /** {@code consequences} are those of a lost write. */
    static String describeResult(LostShards.Result result, String consequences) {
        String filled = "The merge filled " + result.filledKeyCount() + " keys";
        if (result.incompleteShards().isEmpty()) {
            return filled + ", and found every acknowledged write.";
        }
        return filled + ", and shards " + result.incompleteShards() + " may have lost writes. " + consequences
                + (result.unreadNodeIds().isEmpty()
                        ? ""
                        : " The removed nodes with the ids " + result.unreadNodeIds()
                                + " were not read, or have damaged data.");
    }
}
