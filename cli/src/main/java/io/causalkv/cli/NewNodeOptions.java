package io.causalkv.cli;

import io.causalkv.client.model.Address;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodePorts;
import io.causalkv.core.map.Site;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the addresses of the nodes that a change adds. */
final class NewNodeOptions {
    @Option(
            names = "--address",
            split = ",",
            paramLabel = "SITE=HOST:PORT",
            description =
                    "The first of a new node's four ports, once for each node. A local cluster picks unused ones.")
    private List<String> addresses = new ArrayList<>();

    boolean hasAddress(Site site) {
        return addresses.stream().anyMatch(option -> option.startsWith(site.name() + "="));
    }

    /** Runs {@code edits} with an allocator, and checks that they use every given address. */
    void allocateWith(@Nullable LocalCluster localCluster, Consumer<AddressAllocator> edits) {
        List<String> unused = new ArrayList<>(addresses);
        List<NodeAddress> allocated = new ArrayList<>();
        edits.accept((_, site, _) -> {
            for (String option : unused) {
                if (option.startsWith(site.name() + "=")) {
                    unused.remove(option);
                    Address address =
                            Address.parseText(option.substring(site.name().length() + 1));
                    return NodePorts.createAddress(address.host(), address.port());
                }
            }
            allocated.add(allocateLocalAddress(localCluster, site, allocated));
            return allocated.getLast();
        });
        if (!unused.isEmpty()) {
            throw new IllegalArgumentException("--address %s matches no new node".formatted(unused.getFirst()));
        }
    }

    /** Returns unused ports. The nodes of {@code allocated} have not bound theirs yet. */
    private static NodeAddress allocateLocalAddress(
            @Nullable LocalCluster localCluster, Site site, List<NodeAddress> allocated) {
        if (localCluster == null) {
            throw new IllegalArgumentException(
                    "a new node of %s needs --address %s=HOST:PORT".formatted(site.name(), site.name()));
        }
        try {
            return localCluster.allocateAddress(allocated);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
