package io.causalkv.audit.check;

/** What the audit checks. docs/verification.md maps each rule to a promise. */
public enum Rule {
    /** A read returned bytes that no earlier put wrote under its key, or one write had two versions. */
    UNKNOWN_VALUE(true),
    REJECTED_WRITE_APPEARED(true),
    /** A read returned a value that a write in its causal past supersedes. */
    STALE_READ(true),
    /** A read reported "not found", and no delete supersedes the puts in its causal past. */
    FALSE_NOT_FOUND(true),
    /** A write has a lower version than a write of the same key in its causal past. */
    VERSION_ORDER(true),
    /** The results of a partition's transactions, and of its reads, fit no serial order that respects real time. */
    NOT_LINEARIZABLE(true),
    /** A write was acknowledged while fewer than two independent replicas were up, or a transaction with two down. */
    WEAK_ACKNOWLEDGMENT(true),
    /** A valid request or token got an error that is documented as permanent. */
    PERMANENT_ERROR(true),
    UNEXPECTED_EXIT(true),
    /** A read missed a write that had been acknowledged more than 3 s earlier, or a backup one from before its start. */
    WRITE_NOT_VISIBLE(false),
    AVOIDABLE_READ_REFUSAL(false),
    AVOIDABLE_WRITE_REFUSAL(false),
    AVOIDABLE_TRANSACTION_REFUSAL(false),
    /** Replicas still differed, or a node was not serving, 30 s after a heal. */
    NO_CONVERGENCE(false),
    RESOURCE_GROWTH(false);

    private final boolean safety;

    Rule(boolean safety) {
        this.safety = safety;
    }

    /** Returns whether the rule must hold however slow the machine is. */
    public boolean isSafety() {
        return safety;
    }
}
