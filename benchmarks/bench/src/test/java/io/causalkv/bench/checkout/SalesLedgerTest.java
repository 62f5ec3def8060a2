package io.causalkv.bench.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.bench.workload.Checkout;
import org.junit.jupiter.api.Test;

class SalesLedgerTest {
    private final SalesLedger ledger = new SalesLedger(new Checkout("site", 1, 2, 1, 1), 10);

    @Test
    void reportsASecondWinnerAndASaleBeyondTheStock() {
        ledger.recordSale(0, 1, 0);
        ledger.recordSale(0, 1, 0);
        ledger.recordSale(0, -1, 0);

        assertThat(ledger.listProblems())
                .containsExactly(
                        "checkout: listing 0 sold unit 1 twice",
                        "checkout: listing 0 sold unit -1, which is outside its stock");
    }

    @Test
    void reportsADecrementWithoutABuyer() {
        ledger.recordSale(0, 0, 0);
        ledger.checkCounter(0, 0);

        assertThat(ledger.listProblems()).singleElement().asString().contains("sold 1 of stock=2");
    }

    @Test
    void reportsAnEarlySoldOutReply() {
        ledger.recordSale(0, 1, 0);
        ledger.recordSoldOut(0);
        ledger.checkCounter(0, 1);

        assertThat(ledger.listProblems()).singleElement().asString().contains("reported as sold out");
    }

    @Test
    void listsThePausesBetweenReplies() {
        ledger.recordReply(0, 500_000, false);
        ledger.recordReply(0, 3_000_000, true);
        ledger.recordReply(0, 3_100_000, false);

        assertThat(ledger.createReport().pauses()).containsExactly(new CheckoutReport.Pause(0.5, 2.5));
    }
}
