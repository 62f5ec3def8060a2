package io.causalkv.core.transaction;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;

/**
 * An item of a transaction's partition that stores its outcome, also if that is a false condition. While the item is
 * present, a transaction with the same receipt key returns the stored outcome and changes nothing.
 */
public record Receipt(Key key, Expiration expiration) {}
