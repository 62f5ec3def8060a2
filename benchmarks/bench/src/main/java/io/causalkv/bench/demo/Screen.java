package io.causalkv.bench.demo;

import java.io.PrintWriter;
import java.util.List;

/** Scrolling lines above a panel that is redrawn in place. Without a terminal it prints only the lines. Thread-safe. */
final class Screen {
    private static final String ESCAPE = "\u001b[";

    private final PrintWriter writer;
    private final boolean interactive;
    private List<String> panel = List.of();

    enum Style {
        BOLD(1),
        DIM(2),
        RED(31),
        GREEN(32),
        YELLOW(33),
        CYAN(36);

        private final int code;

        Style(int code) {
            this.code = code;
        }
    }

    Screen(PrintWriter writer, boolean interactive) {
        this.writer = writer;
        this.interactive = interactive;
    }

    boolean isInteractive() {
        return interactive;
    }

    String applyStyle(Style style, String text) {
        return interactive ? ESCAPE + style.code + "m" + text + ESCAPE + "0m" : text;
    }

    synchronized void printLine(String line) {
        redrawScreen(line + "\n", panel);
    }

    synchronized void setPanel(List<String> lines) {
        if (interactive) {
            redrawScreen("", lines);
        }
    }

    private void redrawScreen(String scrolledText, List<String> newPanel) {
        var text = new StringBuilder();
        if (!panel.isEmpty()) {
            // Moves to the panel's first line, and erases from there.
            text.append(ESCAPE).append(panel.size()).append('F').append(ESCAPE).append('J');
        }
        text.append(scrolledText);
        // Line wrapping is off within the panel, so that its height is its number of lines in any terminal.
        newPanel.forEach(line -> text.append(ESCAPE + "?7l").append(line).append(ESCAPE + "?7h\n"));
        panel = newPanel;
        writer.print(text);
        writer.flush();
    }
}
