import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.client.*;
import io.causalkv.client.model.*;
import io.causalkv.core.*;
import java.time.Duration;
import java.util.*;

/** A session's put times out in flight. The session moves by its token, writes another key, and then runs a compare-and-set of the first. */
public class DroppedFloor {
    static final int TRIAL_COUNT = 20;

    /** A short timeout also applies to the request for the map, so that is repeated. */
    static CausalKvClient connectClient(String site, long timeoutMillis) {
        for (int attempt = 1; ; attempt++) {
            try {
                return CausalKvClient.createBuilder()
                        .setSeeds(System.getProperty("seeds").split(","))
                        .setSite(site)
                        .setTimeout(Duration.ofMillis(timeoutMillis))
                        .connect();
            } catch (CausalKvException failure) {
                if (attempt == 100) {
                    throw failure;
                }
            }
        }
    }

    static Key createKey(int trial) {
        return Key.of("listings", "s3", "order" + trial, "state");
    }

    static Session transferSession(Session session, CausalKvClient client) {
        Session moved = client.openSession();
        moved.importToken(session.exportToken());
        return moved;
    }

    public static void main(String[] arguments) throws Exception {
        CausalKvClient nearClient = connectClient("s3", 10_000);
        CausalKvClient distantClient = connectClient("s4", 15);
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            nearClient.openSession().putText(createKey(trial), "open");
            nearClient.openSession().getLatest(createKey(trial));
            distantClient
                    .openSession()
                    .getValueAsync(createKey(trial))
                    .exceptionally(failure -> null)
                    .join();
        }
        var paidKeys = new ArrayList<Key>();
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Key key = createKey(trial);
            Session session = distantClient.openSession();
            boolean isIndeterminate = session.putValueAsync(key, "cancelled".getBytes(UTF_8))
                    .handle((version, failure) -> failure instanceof CausalKvException cause && cause.isIndeterminate())
                    .join();
            session = transferSession(session, nearClient);
            session.putText(Key.of("listings", "s3", "unrelated" + trial, ""), "value");
            if (!Boolean.getBoolean("control")) {
                session = transferSession(session, nearClient);
            }
            if (session.compareAndSet(key, "open".getBytes(UTF_8), "paid".getBytes(UTF_8)) && isIndeterminate) {
                paidKeys.add(key);
            }
            Thread.sleep(400);
        }
        Thread.sleep(3000);

        var counts = new TreeMap<String, Integer>();
        paidKeys.forEach(
                key -> counts.merge(nearClient.openSession().getLatest(key).getText(), 1, Integer::sum));
        System.out.println(paidKeys.size()
                + " sessions wrote 'paid' after an indeterminate put; their keys by final value: " + counts);
        System.exit(counts.containsKey("cancelled") ? 10 : 0);
    }
}
