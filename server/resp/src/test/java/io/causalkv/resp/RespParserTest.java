package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.InvalidInputException;
import io.causalkv.resp.RespValue.ErrorReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RespParserTest {
    @Property
    void findsTheSameCommandsHoweverTheInputIsSplit(@ForAll @IntRange(min = 1, max = 60) int chunkBytes) {
        String stream =
                RawClient.encodeCommand("SET", "", "a\r\nb") + RawClient.encodeCommand("SET", "x".repeat(100), "y")
                        + "PING  hello\r\n" + RawClient.encodeCommand("GET", "k");

        assertThat(parseStream(stream, chunkBytes)).containsExactly("SET||a\r\nb", "too large", "PING|hello", "GET|k");
    }

    @Property
    void parsesOrRefusesArbitraryInputRegardlessOfSplits(
            @ForAll @Chars({'*', '$', '0', '1', '9', '-', '\r', '\n', 'x'}) String stream) {
        assertThat(parseStream(stream, 1)).isEqualTo(parseStream(stream, 1000));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "*1\r\n$-1\r\n",
                "*\r\n",
                "*1\r\n:1\r\n",
                "*1\r\n$1\r\nxyz",
                "*1\r\n$99999999999\r\n",
                "*00000000000000000001\r\n"
            })
    void refusesMalformedInput(String stream) {
        assertThat(parseStream(stream, 1)).containsExactly("malformed");
    }

    @Test
    void asksForMemoryBeforeAnInlineCommandIsComplete() {
        ErrorReply refusal = RespValue.ofError("no memory");
        var parser = new RespParser((commandBytes, _) -> commandBytes > 50 ? refusal : null);
        ByteBuf input = Unpooled.copiedBuffer("x".repeat(50), StandardCharsets.ISO_8859_1);

        assertThat(parser.parseFrame(input)).isNull();
        assertThat(parser.parseFrame(input.writeByte('x'))).isEqualTo(new RespParser.Frame(List.of(), refusal, true));
    }

    private static List<String> parseStream(String stream, int chunkBytes) {
        var parser = new RespParser((_, argumentBytes) -> argumentBytes > 50 ? RespValue.ofError("too large") : null);
        ByteBuf input =
                Unpooled.copiedBuffer(stream, StandardCharsets.ISO_8859_1).writerIndex(0);
        var commands = new ArrayList<String>();
        try {
            while (input.writerIndex() < stream.length()) {
                input.writerIndex(Math.min(stream.length(), input.writerIndex() + chunkBytes));
                RespParser.Frame frame;
                while (input.isReadable() && (frame = parser.parseFrame(input)) != null) {
                    commands.add(
                            frame.refusal() != null
                                    ? frame.refusal().text()
                                    : frame.arguments().stream()
                                            .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                                            .collect(Collectors.joining("|")));
                }
            }
        } catch (InvalidInputException e) {
            commands.add("malformed");
        }
        return commands;
    }
}
