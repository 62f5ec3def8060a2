package io.causalkv.bench.checkout;

import static io.causalkv.bench.plan.RunClock.MICROS_PER_SECOND;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.plan.FaultPeriod;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.workload.Checkout;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs purchases through the public client. Each is a new session that writes a cart, takes a unit with a receipt, and writes an order. */
public final class CheckoutLoad implements AutoCloseable {
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    /** A call is repeated for this long after the end of the run, by which all faults have healed. */
    private static final long FINAL_TIMEOUT_MICROS = 60 * MICROS_PER_SECOND;

    private static final int MAX_CONCURRENT_LISTING_CALLS = 256;

    private interface ListingAction {
        void runAction(Session session, int listingIndex) throws InterruptedException;
    }

    private final RunPlan plan;
    private final Checkout checkout;
    private final SalesLedger ledger;
    private final List<CausalKvClient> clients;
    /** Keeps the receipts of an earlier run on the same cluster from matching. */
    private final String keyPrefix = "checkout-" + UUID.randomUUID() + "-";

    public CheckoutLoad(RunPlan plan, Checkout checkout, ClusterAccess access) {
        this.plan = plan;
        this.checkout = checkout;
        ledger = new SalesLedger(checkout, plan.workload().durationSeconds());
        clients = plan.homes().stream()
                .map(site -> access.connectClient(site.name()))
                .toList();
    }

    public void writeStock() throws IOException, InterruptedException {
        visitListings((session, index) -> session.putText(createStockKey(index), Integer.toString(checkout.stock())));
    }

    /** Runs purchases from the start of the warm-up to the end of the run, and then compares the sales with the counters. */
    public CheckoutReport runPurchases(RunClock clock) throws IOException, InterruptedException {
        var random = new SplittableRandom(plan.workload().seed());
        var idleBuyers = new Semaphore(checkout.buyerCount());
        try (ExecutorService buyers = Executors.newVirtualThreadPerTaskExecutor()) {
            double arrivalMicros = plan.getWarmUpStartMicros();
            for (long number = 0; arrivalMicros < plan.getEndMicros(); number++) {
                clock.sleepUntil((long) arrivalMicros);
                arrivalMicros += random.nextExponential() * MICROS_PER_SECOND / checkout.rate();
                String orderId = keyPrefix + number;
                int siteIndex = random.nextInt(clients.size());
                int listingIndex = random.nextInt(checkout.listingCount());
                if (idleBuyers.tryAcquire()) {
                    buyers.execute(() -> {
                        try {
                            buyUnit(clock, orderId, siteIndex, listingIndex);
                        } catch (RuntimeException | InterruptedException e) {
                            ledger.addProblem("order " + orderId + " failed: " + e);
                        }
                        idleBuyers.release();
                    });
                }
            }
        }
        visitListings((session, index) -> ledger.checkCounter(
                index,
                Long.parseLong(String.valueOf(retryCall(clock, () -> session.getLatest(createStockKey(index)))
                        .getText()))));
        return ledger.createReport();
    }

    /** Returns the sales that contradict the stock, and the purchases that did not finish. */
    public List<String> listProblems() {
        return ledger.listProblems();
    }

    @Override
    public void close() {
        clients.forEach(CausalKvClient::close);
    }

    private void buyUnit(RunClock clock, String orderId, int siteIndex, int listingIndex) throws InterruptedException {
        Site site = plan.homes().get(siteIndex);
        Session session = clients.get(siteIndex).openSession();
        // The warm-up takes from other counters, which have no minimum.
        boolean isWarmUp = clock.getMicros() < 0;
        Key stock = createStockKey(isWarmUp ? -1 - listingIndex : listingIndex);
        Key order = Key.of("orders", site.name(), orderId, "");
        retryCall(clock, () -> session.putText(Key.of("carts", site.name(), orderId, ""), "1", RETENTION));

        Transaction reservation = Transaction.of(new Step.Add(stock, -1, isWarmUp ? Long.MIN_VALUE : 0))
                .withReceipt(
                        new Receipt(stock.withSortKey(order.getPartitionKey()), Expiration.ofTimeToLive(RETENTION)));
        long startMicros = clock.getMicros();
        TransactionOutcome outcome = retryCall(clock, () -> session.runTransaction(reservation));
        if (isWarmUp) {
            return;
        }
        long endMicros = clock.getMicros();
        ledger.recordReply(startMicros, endMicros, outcome.isReplayed());
        StepResult result = outcome.getLastResult();
        if (!outcome.isApplied()) {
            ledger.recordSoldOut(listingIndex);
            return;
        }
        ledger.recordSale(listingIndex, result.number(), endMicros);
        FaultPeriod period = plan.schedule().getPeriodAt(endMicros);
        if (period.getFaults().isEmpty()
                && period.getStartMicros() <= startMicros
                && plan.schedule().isSteady(RunClock.toSecond(startMicros))) {
            ledger.recordExcess(endMicros - startMicros - computeRoundTripsMicros(period, site, stock));
        }
        retryCall(clock, () -> session.putText(order, "unit " + result.number(), RETENTION));
    }

    /** Returns the sum of the round trips to the leader, from it to all replicas but one, and from it to a second copy. */
    private long computeRoundTripsMicros(FaultPeriod period, Site site, Key stock) {
        ClusterMap map = plan.map();
        Shard shard = RunPlan.getShard(map, stock);
        List<Node> members =
                shard.members().stream().map(Member::nodeId).map(map::getNode).toList();
        Node leader = members.stream()
                .min(Comparator.comparing(
                        node -> !map.getSiteOf(node.id()).name().equals(checkout.home())))
                .orElseThrow();
        List<Integer> leaderTripsMicros = map.getSiteOf(leader.id()).roundTripMicros();
        long quorumMicros = members.stream()
                .mapToLong(node -> leaderTripsMicros.get(node.siteId()))
                .sorted()
                .limit(Math.max(2, members.size() - 1))
                .max()
                .orElseThrow();
        long secondCopyMicros = period.findAcknowledgers(map, leader, shard).stream()
                .mapToLong(node -> leaderTripsMicros.get(node.siteId()))
                .min()
                .orElse(0);
        return leaderTripsMicros.get(site.id()) + quorumMicros + secondCopyMicros;
    }

    private Key createStockKey(int listingIndex) {
        return Key.of("listings", checkout.home(), keyPrefix + listingIndex, "stock");
    }

    private void visitListings(ListingAction action) throws IOException, InterruptedException {
        List<Callable<Integer>> calls = IntStream.range(0, checkout.listingCount())
                .<Callable<Integer>>mapToObj(index -> () -> {
                    action.runAction(clients.getFirst().openSession(), index);
                    return index;
                })
                .toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_CONCURRENT_LISTING_CALLS, Thread.ofVirtual().factory())) {
            for (Future<Integer> call : executor.invokeAll(calls)) {
                call.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("cannot access the stock of the checkout: " + e.getCause(), e);
        }
    }

    /** Repeats an idempotent call until it succeeds or fails permanently. */
    private <T> T retryCall(RunClock clock, Supplier<T> call) throws InterruptedException {
        while (true) {
            try {
                return call.get();
            } catch (CausalKvException e) {
                if (!e.isRetryable() || clock.getMicros() > plan.getEndMicros() + FINAL_TIMEOUT_MICROS) {
                    throw e;
                }
                ledger.recordRetry(e.getCode());
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
