import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.client.*;
import io.causalkv.client.model.*;
import io.causalkv.core.*;
import io.causalkv.core.transaction.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Adds to counters from the sites s1 and s2 until a stop file exists. */
public class RestartLoad {
    public static void main(String[] arguments) throws Exception {
        var counts = new ConcurrentSkipListMap<String, Integer>();
        long deadlineMillis = System.currentTimeMillis() + 300_000;
        try (ExecutorService pool = Executors.newCachedThreadPool()) {
            for (String site : List.of("s1", "s2")) {
                var client = CausalKvClient.createBuilder()
                        .setSeeds(System.getProperty("seeds").split(","))
                        .setSite(site)
                        .connect();
                for (int index = 0; index < 9; index++) {
                    Key counter = Key.of("listings", "s" + (1 + index % 3), site + "-product" + index, "sold");
                    pool.submit(() -> {
                        Session session = client.openSession();
                        while (!Files.exists(Path.of(System.getProperty("stopFile")))
                                && System.currentTimeMillis() < deadlineMillis) {
                            counts.merge(addToCounter(session, counter), 1, Integer::sum);
                            Thread.sleep(20);
                        }
                        return null;
                    });
                }
            }
        }
        counts.forEach((outcome, count) -> System.out.println(count + " " + outcome));
        System.exit(!counts.containsKey("succeeded") ? 2 : counts.size() == 1 ? 0 : 10);
    }

    static String addToCounter(Session session, Key counter) {
        try {
            if (Boolean.getBoolean("control")) {
                session.runTransaction(Transaction.of(new Step.Add(counter, 1))
                        .withReceipt(new Receipt(
                                counter.withSortKey(UUID.randomUUID().toString().getBytes(UTF_8)),
                                Expiration.ofTimeToLive(Duration.ofHours(1)))));
            } else {
                session.addToCounter(counter, 1);
            }
            return "succeeded";
        } catch (CausalKvException failure) {
            return failure.getMessage();
        }
    }
}
