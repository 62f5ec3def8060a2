import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * A sale, as the request handlers of a web application at two sites would make it. See examples/README.md.
 *
 * <p>Arguments: the address of any node, the seller's site and the buyer's site.
 */
public final class Marketplace {
    /** A user's browser, which holds nothing but a cookie. Its requests are sequential; parallel ones need SessionCookies. */
    private static final class Browser {
        private String cookie = "";

        /** Runs one request at the application server that owns {@code client}. */
        void sendRequest(CausalKvClient client, Consumer<Session> handler) {
            Session session = cookie.isEmpty() ? client.openSession() : client.resumeSession(cookie);
            try {
                handler.accept(session);
            } finally {
                cookie = session.exportToken(); // Also after a failure: the token records an indeterminate write.
            }
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 3) {
            System.err.println("usage: Marketplace HOST:PORT SELLER_SITE BUYER_SITE");
            System.exit(2);
        }
        try (CausalKvClient sellerSite = connectClient(arguments[0], arguments[1]);
                CausalKvClient buyerSite = connectClient(arguments[0], arguments[2])) {
            runSale(sellerSite, buyerSite, arguments[1], arguments[2]);
        }
    }

    private static CausalKvClient connectClient(String seed, String site) {
        return CausalKvClient.createBuilder().setSeeds(seed).setSite(site).connect();
    }

    private static void runSale(CausalKvClient sellerSite, CausalKvClient buyerSite, String sellerHome, String buyerHome)
            throws InterruptedException {
        String saleId = UUID.randomUUID().toString();
        Key listing = Key.of("listings", sellerHome, saleId, "");
        Key message = Key.of("messages", sellerHome, saleId, "0001-seller");
        // Cart lines and order events are items of their own, so concurrent additions all survive.
        Key cartLine = Key.of("carts", buyerHome, "buyer-" + saleId, "bicycle");
        Key orderEvent = Key.of("orders", buyerHome, saleId, "0001-placed");
        var seller = new Browser();
        var buyer = new Browser();

        seller.sendRequest(sellerSite, session -> session.putText(message, "I will lower the price"));
        seller.sendRequest(sellerSite, session -> session.putText(listing, "bicycle, 90 EUR"));

        // The buyer shares no token with the seller, and sees the listing a moment later.
        Session browsing = buyerSite.openSession();
        while (browsing.getText(listing).isEmpty()) {
            Thread.sleep(20);
        }
        buyer.cookie = browsing.exportToken();
        // Whoever sees the listing also sees the message that was written before it.
        buyer.sendRequest(buyerSite, session -> printItems("buyer sees", session.getValues(List.of(listing, message))));
        buyer.sendRequest(buyerSite, session -> session.putText(cartLine, "1"));

        // The buyer's next requests reach the other site, and the cookie brings the cart along.
        buyer.sendRequest(sellerSite, session -> {
            printItems("cart", session.getPartition(cartLine));
            session.putText(orderEvent, "bicycle ordered");
            session.deleteValue(cartLine);
        });
        buyer.sendRequest(buyerSite, session -> printItems("order", session.getPartition(orderEvent)));
    }

    private static void printItems(String label, List<ReadResult> items) {
        System.out.println(label + ": " + items.stream().map(ReadResult::getText).toList());
    }
}
