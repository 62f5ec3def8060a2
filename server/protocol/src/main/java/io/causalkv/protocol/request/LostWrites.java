package io.causalkv.protocol.request;

/** A get of a key with no version above {@code endPosition} gets {@code refusal}. */
public record LostWrites(long endPosition, Refusal refusal) {}
