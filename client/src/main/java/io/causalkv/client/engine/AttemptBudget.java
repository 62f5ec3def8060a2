package io.causalkv.client.engine;

/** A token bucket that limits extra attempts to a fraction of the operations, plus a constant rate. */
final class AttemptBudget {
    private static final double MAX_TOKENS = 2000;

    private final double tokensPerOperation;
    private final double tokensPerMicrosecond;
    private double tokens;

    AttemptBudget(double tokensPerOperation, int tokensPerSecond, int initialTokens) {
        this.tokensPerOperation = tokensPerOperation;
        tokensPerMicrosecond = tokensPerSecond * 1e-6;
        tokens = initialTokens;
    }

    void recordOperation() {
        addTokens(tokensPerOperation);
    }

    void recordElapsed(long elapsedMicros) {
        addTokens((double) elapsedMicros * tokensPerMicrosecond);
    }

    boolean tryAcquire() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }

    private void addTokens(double count) {
        tokens = tokens + count < MAX_TOKENS ? tokens + count : MAX_TOKENS;
    }
}
