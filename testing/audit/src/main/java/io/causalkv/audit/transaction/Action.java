package io.causalkv.audit.transaction;

/** A step of a transaction. Only the results of {@code GET} and {@code ADD} are defined. */
record Action(Type type, String field, long operand) {
    enum Type {
        GET,
        ADD,
        PUT,
        DELETE
    }
}
