package io.causalkv.topology;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Locale;
import java.util.regex.Pattern;

/** Checks host names and IP addresses by their syntax, without a name service. */
public final class HostNames {
    private static final int MAX_NAME_LENGTH = 254;
    private static final String LABEL = "(?!-)[a-z0-9_-]{1,63}(?<!-)";
    /** The last label is not a number, so a malformed IPv4 address is no name. */
    private static final Pattern NAME = Pattern.compile("(" + LABEL + "\\.)*(?![0-9]+\\.?$)" + LABEL + "\\.?");

    private HostNames() {}

    /** Returns the one spelling of a host name or an IP address, or throws {@link IllegalArgumentException}. */
    public static String normalizeHost(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        if (address != null) {
            return NetUtil.toAddressString(address);
        }
        String name = host.toLowerCase(Locale.ROOT);
        // NetUtil creates no address with a named scope.
        if (!NetUtil.isValidIpV6Address(host)
                && (name.length() > MAX_NAME_LENGTH || !NAME.matcher(name).matches())) {
            throw new IllegalArgumentException("'%s' is neither a host name nor an IP address".formatted(host));
        }
        return name;
    }

    /** As {@link #normalizeHost}, for a host to which peers and clients connect. */
    public static String normalizeNodeHost(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        if (address != null && (address.isAnyLocalAddress() || address.isMulticastAddress())) {
            throw new IllegalArgumentException(
                    "'%s' is a wildcard or multicast address, to which no peer can connect".formatted(host));
        }
        return normalizeHost(host);
    }

    public static boolean isLoopback(String normalizedHost) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(normalizedHost);
        return address == null ? normalizedHost.equals("localhost") : address.isLoopbackAddress();
    }
}
