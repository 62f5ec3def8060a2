package io.causalkv.bench.demo;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.Key;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One buyer and one seller, who use the public client API like any application. Their reads are compared here. */
final class BuyerStory implements AutoCloseable {
    private static final String BUYER_SITE = "na1";
    private static final String SELLER_SITE = "ap1";
    private static final Key QUESTION = Key.of("messages", BUYER_SITE, "ana-and-kenji", "1");
    private static final Key ANSWER = Key.of("messages", BUYER_SITE, "ana-and-kenji", "2");
    private static final Key LISTING = Key.of("listings", BUYER_SITE, "wanted-road-bike", "");
    private static final String QUESTION_TEXT = "I can raise my offer to 450";
    private static final String ANSWER_TEXT = "450 works for me";
    private static final String OLD_LISTING_TEXT = "Wanted: road bike, 400";
    private static final String NEW_LISTING_TEXT = "Wanted: road bike, 450";
    /** Leaves the viewer time to read. */
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_ATTEMPTS = 20;

    private final CausalKvClient buyerClient;
    private final CausalKvClient sellerClient;
    private final Session buyer;
    private final Session seller;
    private final Consumer<String> onEvent;

    /** Thrown for a read that did not return the expected text. */
    static final class UnexpectedValueException extends Exception {
        private static final long serialVersionUID = 1;

        UnexpectedValueException(String message) {
            super(message);
        }
    }

    BuyerStory(ClusterAccess access, Consumer<String> onEvent) {
        this.onEvent = onEvent;
        buyerClient = access.connectClient(BUYER_SITE);
        sellerClient = access.connectClient(SELLER_SITE);
        buyer = buyerClient.openSession();
        seller = sellerClient.openSession();
    }

    /** Plays the part before the outage. Like the other parts, it throws {@link CausalKvException} on a failure. */
    void editListing() throws InterruptedException {
        callWithRetries(() -> buyer.putText(LISTING, OLD_LISTING_TEXT));
        onEvent.accept("Ana, a buyer at %s, has a listing: \"%s\"".formatted(BUYER_SITE, OLD_LISTING_TEXT));
        Thread.sleep(PAUSE);
        callWithRetries(() -> buyer.putText(QUESTION, QUESTION_TEXT));
        onEvent.accept("Ana posts a message: \"%s\"".formatted(QUESTION_TEXT));
        callWithRetries(() -> buyer.putText(LISTING, NEW_LISTING_TEXT));
        onEvent.accept("and then edits her listing: \"%s\"".formatted(NEW_LISTING_TEXT));
    }

    /** Plays the part during the outage of the buyer's site. */
    void readAfterRebind() throws InterruptedException, UnexpectedValueException {
        Thread.sleep(POLL_INTERVAL);
        long startNanos = System.nanoTime();
        checkText(buyer, LISTING, NEW_LISTING_TEXT);
        long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
        checkText(buyer, QUESTION, QUESTION_TEXT);
        onEvent.accept(String.format(
                Locale.ROOT, "Ana's site is gone. In %d ms she reads her edit, and then her message", elapsedMillis));
        Thread.sleep(PAUSE);
        onEvent.accept(String.format(
                Locale.ROOT,
                "Her session is now at %s. All it brought is a token of %d characters",
                buyerClient.getBoundSite(),
                buyer.exportToken().length()));
        Thread.sleep(PAUSE);
        waitForText(seller, LISTING, NEW_LISTING_TEXT);
        checkText(seller, QUESTION, QUESTION_TEXT);
        onEvent.accept("Kenji, a seller at %s, sees the edit, and so the message too".formatted(SELLER_SITE));
        callWithRetries(() -> seller.putText(ANSWER, ANSWER_TEXT));
        onEvent.accept("He answers \"%s\", which is saved in two failure groups".formatted(ANSWER_TEXT));
    }

    /** Plays the part after the heal. */
    void readAfterHeal() throws InterruptedException, UnexpectedValueException {
        for (int attempt = 0;
                attempt < MAX_ATTEMPTS && !buyerClient.getBoundSite().equals(BUYER_SITE);
                attempt++) {
            Thread.sleep(POLL_INTERVAL);
        }
        waitForText(buyer, ANSWER, ANSWER_TEXT);
        onEvent.accept("Ana, now at %s, reads the answer: \"%s\"".formatted(buyerClient.getBoundSite(), ANSWER_TEXT));
    }

    @Override
    public void close() {
        buyerClient.close();
        sellerClient.close();
    }

    /** Polls for another session's write, which causality does not oblige the store to show at once. */
    private static void waitForText(Session session, Key key, String expected)
            throws InterruptedException, UnexpectedValueException {
        for (int attempt = 0; attempt < MAX_ATTEMPTS && !expected.equals(readText(session, key)); attempt++) {
            Thread.sleep(POLL_INTERVAL);
        }
        checkText(session, key, expected);
    }

    private static void checkText(Session session, Key key, String expected)
            throws InterruptedException, UnexpectedValueException {
        String actual = readText(session, key);
        if (!expected.equals(actual)) {
            throw new UnexpectedValueException("%s is \"%s\"; expected \"%s\"".formatted(key, actual, expected));
        }
    }

    private static String readText(Session session, Key key) throws InterruptedException {
        return callWithRetries(() -> session.getText(key)).orElse("(not found)");
    }

    /** Repeats a request that failed with a retryable error, as it may on a machine that is too busy. */
    private static <T> T callWithRetries(Supplier<T> request) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return request.get();
            } catch (CausalKvException e) {
                if (attempt == MAX_ATTEMPTS || !e.getCode().isRetryable()) {
                    throw e;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
