package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;

/**
 * Sends a holder's reports, and decides which grants are recent enough to use. Each report has a <em>tag</em>, which rises
 * and which the grant repeats.
 */
sealed interface GrantValidator permits QuorumValidator, LeaseValidator {
    /** Reports {@code past} to all lease grantors. */
    void sendReports(long sequence, Context past);

    /** Returns the lowest tag whose grants cover all that the site answered before a command with {@code minReportNumber} arrived. */
    long computeMinTag(long minReportNumber);

    /** Declares that a command waits for the grants of {@link #computeMinTag}. */
    default void requestReport(long minReportNumber) {}

    /**
     * Call when {@code past} has come to cover a new round of the lease grantor at {@code index}.
     *
     * @param continues false if that lease grantor has a new incarnation
     */
    void handleRound(int index, boolean continues, long sequence, Context past);

    /** Call after each grant. Returns a sequence whose past a majority has held at one instant, so that every recovery finds it. */
    long validateConfirmations();

    default void handleTick() {}
}
