package io.causalkv.server;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Resolves the names in {@link #ADDRESSES_BY_HOST} within the test process. */
public final class TestNameService extends InetAddressResolverProvider {
    static final Map<String, List<String>> ADDRESSES_BY_HOST = new ConcurrentHashMap<>();

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                List<String> addresses = ADDRESSES_BY_HOST.get(host);
                return addresses == null
                        ? configuration.builtinResolver().lookupByName(host, policy)
                        : addresses.stream().map(InetAddress::ofLiteral);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "test";
    }
}
