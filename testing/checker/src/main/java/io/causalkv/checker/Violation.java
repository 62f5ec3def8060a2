package io.causalkv.checker;

import java.util.List;

/**
 * A violation with its evidence.
 *
 * @param chain the operations that prove it, one per element; for a causal violation, in causal order
 */
public record Violation(ViolationType type, String summary, List<String> chain) {
    @Override
    public String toString() {
        var text = new StringBuilder().append(type).append(": ").append(summary);
        chain.forEach(step -> text.append("\n    ").append(step));
        return text.toString();
    }
}
