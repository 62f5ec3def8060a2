package io.causalkv.resp;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sends commands and returns replies in a compact form of their encoding, such as {@code [one, nil]} or {@code :2}. */
final class RawClient implements AutoCloseable {
    private final Socket socket;
    private final InputStream input;

    RawClient(int port) throws IOException {
        this(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    RawClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        input = new BufferedInputStream(socket.getInputStream());
    }

    static String encodeCommand(String... arguments) {
        return Stream.of(arguments)
                .map(argument -> "$" + argument.length() + "\r\n" + argument + "\r\n")
                .collect(Collectors.joining("", "*" + arguments.length + "\r\n", ""));
    }

    String runCommand(String... arguments) throws IOException {
        sendText(encodeCommand(arguments));
        return readReply();
    }

    /** Returns the first element of an array reply, which must not contain a comma. */
    static String getFirstElement(String reply) {
        return reply.substring(1, reply.indexOf(','));
    }

    String runLine(String command) throws IOException {
        return runPipeline(List.of(command)).getFirst();
    }

    /** Sends commands, whose arguments are separated by spaces, in one write. */
    List<String> runPipeline(List<String> commands) throws IOException {
        sendText(commands.stream()
                .map(command -> encodeCommand(command.split(" ", -1)))
                .collect(Collectors.joining()));
        var replies = new ArrayList<String>();
        while (replies.size() < commands.size()) {
            replies.add(readReply());
        }
        return replies;
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Sends on another thread, so that the caller can read replies meanwhile. */
    Future<Void> sendInBackground(String text) {
        var sender = new FutureTask<Void>(() -> {
            sendText(text);
            return null;
        });
        Thread.startVirtualThread(sender);
        return sender;
    }

    boolean hasInput() throws IOException {
        return socket.getInputStream().available() > 0;
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Returns the bytes that arrive until the server closes the connection. */
    String readToEnd() throws IOException {
        return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    }

    String readReply() throws IOException {
        var line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                return "closed";
            }
            line.append((char) next);
        }
        String header = line.toString().stripTrailing();
        if (header.equals("$-1") || header.equals("*-1")) {
            return "nil";
        }
        return switch (header.charAt(0)) {
            case '$' -> readBulk(Integer.parseInt(header.substring(1)));
            case '*' -> "[" + readElements(Integer.parseInt(header.substring(1))) + "]";
            case '%' -> "{" + readElements(2 * Integer.parseInt(header.substring(1))) + "}";
            default -> header;
        };
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String readBulk(int length) throws IOException {
        return new String(input.readNBytes(length + 2), 0, length, StandardCharsets.ISO_8859_1);
    }

    private String readElements(int count) throws IOException {
        var elements = new ArrayList<String>();
        while (elements.size() < count) {
            elements.add(readReply());
        }
        return String.join(", ", elements);
    }
}
