package io.causalkv.control;

import io.causalkv.client.model.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.EquivalentAddressGroup;
import org.apache.ratis.thirdparty.io.grpc.NameResolver;
import org.apache.ratis.thirdparty.io.grpc.NameResolverProvider;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusOr;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the addresses of voters. gRPC's own resolver refuses a host name that is not valid in a URI, such as one with an
 * underscore, and keeps the old address of a node that has moved for 30 s.
 */
final class HostNameResolver extends NameResolver {
    static final class Provider extends NameResolverProvider {
        @Override
        public NameResolver newNameResolver(URI target, Args arguments) {
            return new HostNameResolver(Address.parseText(target.getPath().substring(1)), arguments);
        }

        @Override
        public String getDefaultScheme() {
            return "causalkv";
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        /** The provider with the highest priority gets the targets that have no scheme. */
        @Override
        protected int priority() {
            return 10;
        }
    }

    private final Address address;
    private final Args arguments;
    private @Nullable Listener2 listener;
    private boolean isResolving;

    private HostNameResolver(Address address, Args arguments) {
        this.address = address;
        this.arguments = arguments;
    }

    /** It must be valid in a URI, and {@link NodeTrustManager} ignores it. */
    @Override
    public String getServiceAuthority() {
        return "causalkv";
    }

    @Override
    public void start(Listener2 newListener) {
        listener = newListener;
        refresh();
    }

    @Override
    public void refresh() {
        if (isResolving) {
            return;
        }
        isResolving = true;
        Objects.requireNonNull(arguments.getOffloadExecutor()).execute(() -> {
            var result = ResolutionResult.newBuilder()
                    .setAddressesOrError(resolveHost())
                    .build();
            arguments.getSynchronizationContext().execute(() -> {
                isResolving = false;
                if (listener != null) {
                    listener.onResult2(result);
                }
            });
        });
    }

    @Override
    public void shutdown() {
        listener = null;
    }

    private StatusOr<List<EquivalentAddressGroup>> resolveHost() {
        try {
            return StatusOr.fromValue(Stream.of(InetAddress.getAllByName(address.host()))
                    .map(resolved -> new EquivalentAddressGroup(new InetSocketAddress(resolved, address.port())))
                    .toList());
        } catch (UnknownHostException e) {
            return StatusOr.fromStatus(Status.UNAVAILABLE
                    .withDescription("cannot resolve " + address)
                    .withCause(e));
        }
    }
}
