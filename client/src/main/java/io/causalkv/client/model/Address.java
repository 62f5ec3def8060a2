package io.causalkv.client.model;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.Node;
import java.util.Locale;

/** The host and native port of a node. */
public record Address(String host, int port) {
    public Address {
        if (host.isEmpty() || port < 1 || port > 65_535) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT,
                            "address has host='%s' and port=%d; expected a host and a port from 1 to 65535",
                            host,
                            port));
        }
    }

    public static Address of(Node node) {
        return new Address(node.host(), node.port());
    }

    /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. */
    public static Address parseText(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String portText = text.substring(separatorIndex + 1);
        if (separatorIndex < 0 || !portText.matches("[0-9]{1,5}")) {
            throw new InvalidInputException(ErrorCode.INVALID_REQUEST, "address '%s' is not HOST:PORT".formatted(text));
        }
        return new Address(text.substring(0, separatorIndex).replaceAll("^\\[|]$", ""), Integer.parseInt(portText));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
