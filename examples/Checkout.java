import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Buyers at several sites compete for one stock until it is sold out. The exit status is 0 if each unit was sold once.
 *
 * <p>Arguments: the address of any node, the stock, and the buyers' sites, of which the first is the listing's home.
 */
public final class Checkout {
    private static final int BUYERS_PER_SITE = 50;
    private static final Duration RETENTION = Duration.ofDays(1);

    public static void main(String[] arguments) throws Exception {
        if (arguments.length < 3) {
            System.err.println("usage: Checkout HOST:PORT STOCK SITE...");
            System.exit(2);
        }
        long stockCount = Long.parseLong(arguments[1]);
        List<String> sites = List.of(arguments).subList(2, arguments.length);
        List<CausalKvClient> clients = sites.stream()
                .map(site -> CausalKvClient.createBuilder().setSeeds(arguments[0]).setSite(site).connect())
                .toList();
        Key stock = Key.of("listings", sites.get(0), UUID.randomUUID().toString(), "stock");
        Session seller = clients.get(0).openSession();
        seller.putText(stock, Long.toString(stockCount));

        var buyers = new ArrayList<Callable<List<Long>>>();
        for (int index = 0; index < sites.size() * BUYERS_PER_SITE; index++) {
            int siteIndex = index % sites.size();
            buyers.add(() -> buyUnits(clients.get(siteIndex).openSession(), sites.get(siteIndex), stock));
        }
        ExecutorService executor = Executors.newCachedThreadPool();
        var unitNumbers = new ArrayList<Long>();
        for (Future<List<Long>> purchases : executor.invokeAll(buyers)) {
            unitNumbers.addAll(purchases.get());
        }
        long distinctCount = unitNumbers.stream().distinct().count();
        String remaining = retryCall(() -> seller.getLatest(stock)).getText();
        System.out.println("orders=" + unitNumbers.size() + " distinct_units=" + distinctCount + " stock=" + remaining);
        clients.forEach(CausalKvClient::close);
        System.exit(unitNumbers.size() == stockCount && distinctCount == stockCount && "0".equals(remaining) ? 0 : 1);
    }

    /** Buys one unit at a time until none is left, and returns the numbers of the units. */
    private static List<Long> buyUnits(Session session, String site, Key stock) throws InterruptedException {
        var unitNumbers = new ArrayList<Long>();
        while (true) {
            String orderId = UUID.randomUUID().toString();
            Key order = Key.of("orders", site, orderId, "");
            retryCall(() -> session.putText(Key.of("carts", site, orderId, "bicycle"), "1", RETENTION));

            // With the receipt, a repetition after an indeterminate failure returns the first outcome.
            var receipt = new Receipt(stock.withSortKey(order.getPartitionKey()), Expiration.ofTimeToLive(RETENTION));
            Transaction reservation = Transaction.of(new Step.Add(stock, -1, 0)).withReceipt(receipt);
            TransactionOutcome outcome = retryCall(() -> session.runTransaction(reservation));
            if (!outcome.isApplied()) {
                return unitNumbers;
            }
            long unitNumber = outcome.getLastResult().number();
            retryCall(() -> session.putText(order, "bicycle " + unitNumber));
            unitNumbers.add(unitNumber);
        }
    }

    /** Repeats an idempotent call until it succeeds or fails permanently. */
    private static <T> T retryCall(Supplier<T> call) throws InterruptedException {
        while (true) {
            try {
                return call.get();
            } catch (CausalKvException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
                Thread.sleep(200);
            }
        }
    }
}
