package io.causalkv.bench.workload;

/** From {@code atSeconds} until the next phase, the arrival rate is multiplied by {@code rateMultiplier}. */
public record Phase(double atSeconds, double rateMultiplier) {}
