package io.causalkv.topology.yaml;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** Parses one YAML document. Every method throws {@link YamlException} for input that it cannot read. */
public final class YamlParser {
    private static final int MAX_FILE_BYTES = 3 << 20;

    private YamlParser() {}

    /** Reads a file in UTF-8, or in UTF-16 with a byte order mark. */
    public static YamlValue readFile(Path file) {
        String sourceName = file.toString();
        byte[] bytes;
        try (InputStream input = Files.newInputStream(file)) {
            bytes = input.readNBytes(MAX_FILE_BYTES + 1);
        } catch (NoSuchFileException exception) {
            throw new YamlException(sourceName, "no such file");
        } catch (AccessDeniedException exception) {
            throw new YamlException(sourceName, "permission denied");
        } catch (IOException exception) {
            throw new YamlException(sourceName, "cannot read the file: " + exception.getMessage());
        }
        if (bytes.length > MAX_FILE_BYTES) {
            throw new YamlException(
                    sourceName, String.format(Locale.ROOT, "the file is larger than %d bytes", MAX_FILE_BYTES));
        }
        return parseText(sourceName, decodeText(sourceName, bytes));
    }

    /** Parses {@code text}. Error messages use {@code sourceName} as the file name. */
    public static YamlValue parseText(String sourceName, String text) {
        String normalized = text.replaceFirst("\\A\uFEFF", "").replaceAll("\r\n?", "\n");
        LoadSettings settings = LoadSettings.builder()
                .setLabel(sourceName)
                .setSchema(new CoreSchema())
                .build();
        Optional<Node> root;
        try {
            root = new Compose(settings).composeString(normalized);
        } catch (MarkedYamlEngineException exception) {
            int line = exception.getProblemMark().map(Mark::getLine).orElse(0) + 1;
            throw new YamlException(
                    sourceName,
                    line,
                    "invalid YAML: " + describeSyntaxError(exception) + describeNoBreakSpace(normalized));
        } catch (ReaderException exception) {
            throw new YamlException(
                    sourceName,
                    findLine(normalized, normalized.indexOf(exception.getCodePoint())),
                    String.format(Locale.ROOT, "character U+%04X is not allowed in YAML", exception.getCodePoint()));
        } catch (YamlEngineException exception) {
            throw new YamlException(sourceName, "invalid YAML: " + exception.getMessage());
        } catch (StackOverflowError error) {
            throw new YamlException(sourceName, "invalid YAML: collections are nested too deeply");
        }
        Node node = root.orElseThrow(() -> new YamlException(sourceName, 1, "the file is empty"));
        return new YamlValue(sourceName, "", node, node);
    }

    private static String describeSyntaxError(MarkedYamlEngineException exception) {
        String context = exception.getContext();
        Optional<Mark> contextMark = exception.getContextMark();
        if (context == null || context.isEmpty() || contextMark.isEmpty()) {
            return exception.getProblem();
        }
        return String.format(
                Locale.ROOT,
                "%s (%s at line %d)",
                exception.getProblem(),
                context,
                contextMark.get().getLine() + 1);
    }

    /** Text that was copied from a web page may have no-break spaces, which look like spaces but separate nothing. */
    private static String describeNoBreakSpace(String text) {
        int offset = text.indexOf('\u00A0');
        return offset < 0
                ? ""
                : String.format(Locale.ROOT, "; line %d has a no-break space (U+00A0)", findLine(text, offset));
    }

    private static String decodeText(String sourceName, byte[] bytes) {
        boolean hasUtf16Mark = bytes.length >= 2
                && ((bytes[0] == (byte) 0xFF && bytes[1] == (byte) 0xFE)
                        || (bytes[0] == (byte) 0xFE && bytes[1] == (byte) 0xFF));
        Charset charset = hasUtf16Mark ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
        CharBuffer output = CharBuffer.allocate(bytes.length);
        boolean malformed = charset.newDecoder()
                .decode(ByteBuffer.wrap(bytes), output, true)
                .isError();
        String text = output.flip().toString();
        if (malformed) {
            throw new YamlException(sourceName, findLine(text, text.length()), "the text is not valid " + charset);
        }
        return text;
    }

    private static int findLine(String text, int offset) {
        return 1
                + (int) text.chars()
                        .limit(Math.max(offset, 0))
                        .filter(character -> character == '\n')
                        .count();
    }
}
